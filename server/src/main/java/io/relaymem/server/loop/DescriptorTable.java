package io.relaymem.server.loop;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/**
 * Grows the process's table of file descriptors in advance. Linux doubles it on demand, and each time blocks the
 * accepting event loop for an RCU grace period of 15 to 30 ms.
 */
public final class DescriptorTable {
    private static final int STANDARD_ERROR = 2;
    private static final int F_DUPFD = 0;

    private DescriptorTable() {}

    /** Has no effect if {@code descriptorCount} exceeds the open file limit. */
    public static void reserveDescriptors(int descriptorCount) {
        MethodHandle fcntl = CLibrary.linkFunction(
                "fcntl",
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
                Linker.Option.firstVariadicArg(2));
        MethodHandle close = CLibrary.linkFunction("close", FunctionDescriptor.ofVoid(JAVA_INT));
        try {
            close.invokeExact((int) fcntl.invokeExact(STANDARD_ERROR, F_DUPFD, descriptorCount - 1));
        } catch (Throwable cause) {
            throw new IllegalStateException("cannot reserve " + descriptorCount + " file descriptors", cause);
        }
    }
}
