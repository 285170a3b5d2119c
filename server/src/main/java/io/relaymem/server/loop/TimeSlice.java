package io.relaymem.server.loop;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;

/**
 * The scheduler's time slice of a thread that requests wait for. From Linux 6.12, a woken thread preempts those with a
 * longer slice, such as the compiler. Its share of the CPU stays the same. See journal/one-host-removals.md.
 */
@SuppressWarnings("restricted")
public enum TimeSlice {
    EVENT_LOOP(500_000),

    /** For the threads that every commit passes, so that they also preempt client loops. See journal/write-tail.md. */
    COMMIT(100_000);

    /** The number of sched_setattr, which glibc wraps only from version 2.41. That of sched_getattr is one higher. */
    private static final Map<String, Long> SET_ATTRIBUTES_BY_ARCHITECTURE = Map.of("amd64", 314L, "aarch64", 274L);

    // The layout of struct sched_attr.
    private static final long ATTRIBUTE_BYTES = 48;
    private static final long POLICY_OFFSET = 4;
    private static final long FLAGS_OFFSET = 8;
    private static final long NICE_OFFSET = 16;
    private static final long RUNTIME_OFFSET = 24;

    private static final int SCHED_OTHER = 0;
    private static final long SCHED_FLAG_RESET_ON_FORK = 1;
    private static final int CALLING_THREAD = 0;

    private static final MethodHandle SYSTEM_CALL = CLibrary.linkFunction(
            "syscall",
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));

    private final long sliceNanos;

    TimeSlice(long sliceNanos) {
        this.sliceNanos = sliceNanos;
    }

    /**
     * Threads that the caller starts keep the default slice. Has no effect if the kernel refuses, or if the operator set
     * another policy or a higher priority, which those threads would lose.
     */
    public void applyToCurrentThread() {
        Long setAttributes = SET_ATTRIBUTES_BY_ARCHITECTURE.get(System.getProperty("os.arch"));
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
            if (setAttributes != null
                    && callKernel(setAttributes + 1, attributes, ATTRIBUTE_BYTES) == 0
                    && attributes.get(JAVA_INT, POLICY_OFFSET) == SCHED_OTHER
                    && attributes.get(JAVA_INT, NICE_OFFSET) >= 0) {
                attributes.set(JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
                attributes.set(JAVA_LONG, RUNTIME_OFFSET, sliceNanos);
                var _ = callKernel(setAttributes, attributes, 0);
            }
        }
    }

    private static long callKernel(long callNumber, MemorySegment attributes, long sizeOrFlags) {
        try {
            return (long) SYSTEM_CALL.invokeExact(callNumber, CALLING_THREAD, attributes, sizeOrFlags, 0L);
        } catch (Throwable cause) {
            throw new IllegalStateException("cannot make system call " + callNumber, cause);
        }
    }
}
