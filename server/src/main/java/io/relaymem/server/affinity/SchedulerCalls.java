package io.relaymem.server.affinity;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.relaymem.server.loop.CLibrary;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;

/** The system calls for a thread's CPUs and time slice. A refused call has no effect. */
@SuppressWarnings("restricted")
final class SchedulerCalls {
    static final int MAX_CPU_COUNT = 8_192;

    /** This thread is never pinned, so it keeps the CPUs that the operator gave the process. */
    static final int FIRST_THREAD_ID = (int) ProcessHandle.current().pid();

    private static final int MASK_WORD_COUNT = MAX_CPU_COUNT / Long.SIZE;

    /** The number of sched_setattr, which glibc wraps only from version 2.41. That of sched_getattr is one higher. */
    private static final Map<String, Long> SET_ATTRIBUTES_BY_ARCHITECTURE = Map.of("amd64", 314L, "aarch64", 274L);

    // The layout of struct sched_attr.
    private static final long ATTRIBUTE_BYTES = 48;
    private static final long RUNTIME_OFFSET = 24;

    private static final FunctionDescriptor AFFINITY_SIGNATURE =
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);
    private static final MethodHandle SYSTEM_CALL = CLibrary.linkFunction(
            "syscall",
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    private static final MethodHandle GET_AFFINITY = CLibrary.linkFunction("sched_getaffinity", AFFINITY_SIGNATURE);
    private static final MethodHandle SET_AFFINITY = CLibrary.linkFunction("sched_setaffinity", AFFINITY_SIGNATURE);

    private SchedulerCalls() {}

    static BitSet getCpus(int threadId) {
        return callFunction(GET_AFFINITY, threadId, new BitSet());
    }

    static void setCpus(int threadId, BitSet cpus) {
        var _ = callFunction(SET_AFFINITY, threadId, cpus);
    }

    /** From Linux 6.12, a woken thread preempts those with a longer slice. Its share of the CPU stays the same. */
    static void setTimeSlice(int threadId, long sliceNanos) {
        Long setAttributes = SET_ATTRIBUTES_BY_ARCHITECTURE.get(System.getProperty("os.arch"));
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
            if (setAttributes != null
                    && (long) SYSTEM_CALL.invokeExact(setAttributes + 1, threadId, attributes, ATTRIBUTE_BYTES, 0L)
                            == 0) {
                attributes.set(JAVA_LONG, RUNTIME_OFFSET, sliceNanos);
                var _ = (long) SYSTEM_CALL.invokeExact(setAttributes.longValue(), threadId, attributes, 0L, 0L);
            }
        } catch (Throwable cause) {
            throw new IllegalStateException("cannot set the time slice of thread " + threadId, cause);
        }
    }

    private static BitSet callFunction(MethodHandle function, int threadId, BitSet cpus) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocateFrom(JAVA_LONG, Arrays.copyOf(cpus.toLongArray(), MASK_WORD_COUNT));
            var _ = (int) function.invokeExact(threadId, mask.byteSize(), mask);
            return BitSet.valueOf(mask.toArray(JAVA_LONG));
        } catch (Throwable cause) {
            throw new IllegalStateException("cannot access the CPU affinity of thread " + threadId, cause);
        }
    }
}
