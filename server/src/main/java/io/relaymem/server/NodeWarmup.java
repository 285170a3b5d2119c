package io.relaymem.server;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.common.reflect.ClassPath;
import com.google.common.reflect.Reflection;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.relaymem.api.parse.JsonRequestParser;
import io.relaymem.api.parse.RequestKind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Does the JVM's one-time work before the node starts, so that no handoff, election or client waits for it. */
final class NodeWarmup {
    private static final List<String> PRELOADED_PACKAGES =
            List.of("io.relaymem.api.", "io.relaymem.consensus.", "io.relaymem.engine.", "io.relaymem.server.");

    private NodeWarmup() {}

    static void preloadClasses(int dimension) {
        initializeClasses();
        loadHttpLibraries(dimension);
    }

    /** The first HTTP request would otherwise load these classes on an event loop, and delay all its connections. */
    private static void loadHttpLibraries(int dimension) {
        String body = JsonNodeFactory.instance
                .objectNode()
                .put("namespace", "n")
                .put("limit", 1)
                .toString();
        JsonRequestParser.parseRequest(RequestKind.LIST, body.getBytes(StandardCharsets.UTF_8), dimension);
        String request = "POST / HTTP/1.1\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
        EmbeddedChannel channel = new EmbeddedChannel(new HttpRequestDecoder());
        channel.writeInbound(Unpooled.copiedBuffer(request, StandardCharsets.UTF_8));
        channel.finishAndReleaseAll();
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
