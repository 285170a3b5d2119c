package io.relaymem.server.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.LeakPresenceDetector;
import io.netty.util.ResourceLeakDetectorFactory;

/** Counts every Netty buffer, so that a leak fails the test that caused it. system.properties installs it. */
public final class BufferLeakDetector<T> extends LeakPresenceDetector<T> {
    private static volatile ResourceScope scope = new ResourceScope("test");

    public BufferLeakDetector(Class<?> resourceType, int samplingInterval) {
        super(resourceType);
    }

    /** Netty requires both constructors. */
    public BufferLeakDetector(Class<?> resourceType, int samplingInterval, long maxActive) {
        super(resourceType);
    }

    /** Ignores the buffers that were allocated so far. */
    public static void beginScope() {
        assertThat(ResourceLeakDetectorFactory.instance().newResourceLeakDetector(Object.class))
                .isInstanceOf(BufferLeakDetector.class);
        scope = new ResourceScope("test");
    }

    public static void waitUntilReleased() throws Exception {
        Conditions.waitUntil("all Netty buffers are released", () -> !scope.hasOpenResources());
    }

    @Override
    protected ResourceScope currentScope() {
        return scope;
    }
}
