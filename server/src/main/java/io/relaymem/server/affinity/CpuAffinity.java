package io.relaymem.server.affinity;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.BitSet;

/** The C library's calls for the CPUs on which a thread may run. */
@SuppressWarnings("restricted")
final class CpuAffinity {
    private static final int MASK_WORD_COUNT = 128;
    private static final MethodHandle GET_AFFINITY = linkFunction("sched_getaffinity");
    private static final MethodHandle SET_AFFINITY = linkFunction("sched_setaffinity");

    private CpuAffinity() {}

    static BitSet getCpus(int threadId) {
        return callFunction(GET_AFFINITY, threadId, new BitSet());
    }

    /** Has no effect if the thread has ended, or if its cgroup allows none of {@code cpus}. */
    static void setCpus(int threadId, BitSet cpus) {
        var _ = callFunction(SET_AFFINITY, threadId, cpus);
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

    private static MethodHandle linkFunction(String name) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS));
    }
}
