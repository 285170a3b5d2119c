package io.relaymem.server.warmup;

import com.google.common.reflect.ClassPath;
import com.google.common.reflect.Reflection;
import io.relaymem.api.vector.VectorType;
import io.relaymem.config.NodeSettings;
import io.relaymem.engine.EngineWarmup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** Does the JVM's one-time work in the background, before a handoff, an election or a client waits for it. */
public final class NodeWarmup {
    /**
     * With {@code short}, the warm-up loads the classes of the request path and waits for no compilation. That halves the CPU
     * time of a start, for the clusters of tests. It is off by default, because a node under load then answers late. See
     * journal/parallel-tests.md.
     */
    public static final String MODE_PROPERTY = "relaymem.warmup";

    private static final List<String> PRELOADED_PACKAGES = List.of(
            "io.relaymem.api.",
            "io.relaymem.config.",
            "io.relaymem.consensus.",
            "io.relaymem.engine.",
            "io.relaymem.server.");

    private NodeWarmup() {}

    public static void warmUp(NodeSettings settings) {
        if (isShort()) {
            return;
        }
        initializeClasses();
        EngineWarmup.run(settings.dimension(), VectorType.FLOAT32);
        VectorType vectorType = NodeSettings.parseVectorType(settings.vectorType());
        if (vectorType != VectorType.FLOAT32) {
            EngineWarmup.run(settings.dimension(), vectorType);
        }
    }

    static boolean isShort() {
        return "short".equals(System.getProperty(MODE_PROPERTY));
    }

    /** Optimized code is discarded when it first reaches a class that was not initialized at its compilation. */
    private static void initializeClasses() {
        try {
            ClassPath.from(NodeWarmup.class.getClassLoader()).getAllClasses().stream()
                    .filter(type -> PRELOADED_PACKAGES.stream().anyMatch(type.getName()::startsWith))
                    .forEach(type -> Reflection.initialize(type.load()));
        } catch (IOException error) {
            throw new UncheckedIOException("cannot list the classes of the class path", error);
        }
    }
}
