package io.relaymem.engine.offheap;

import static io.relaymem.engine.offheap.NativeMemory.NULL;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/**
 * Obtains chunks from the C library. A shared {@code Arena} would zero each chunk, which makes all of it resident at
 * once, and would need a handshake with every thread to free it.
 */
final class SystemMemory {
    static final int HUGE_PAGE_BYTES = 2 << 20;

    private static final int MIN_ALIGNMENT = 16;
    private static final int MADV_DONTNEED = 4;
    private static final int MADV_HUGEPAGE = 14;
    private static final MethodHandle ALIGNED_ALLOC =
            linkFunction("aligned_alloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle FREE = linkFunction("free", FunctionDescriptor.ofVoid(JAVA_LONG));
    private static final MethodHandle MADVISE =
            linkFunction("madvise", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));

    private static final MethodHandle MEMSET =
            linkFunction("memset", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_INT, JAVA_LONG));

    private SystemMemory() {}

    /** Allocates uninitialized memory. {@code byteCount} is a power of two. */
    static long allocateChunk(long byteCount) {
        boolean usesHugePages = byteCount >= HUGE_PAGE_BYTES;
        long address;
        try {
            address = (long)
                    ALIGNED_ALLOC.invokeExact((long) (usesHugePages ? HUGE_PAGE_BYTES : MIN_ALIGNMENT), byteCount);
            if (usesHugePages && address != NULL) {
                MADVISE.invokeExact(address, byteCount, MADV_HUGEPAGE);
            }
        } catch (Throwable cause) {
            throw new IllegalStateException("aligned_alloc of " + byteCount + " bytes failed", cause);
        }
        if (address == NULL) {
            throw new OutOfMemoryError("cannot allocate " + byteCount + " bytes of native memory");
        }
        return address;
    }

    static long allocateResidentChunk(long byteCount) {
        long address = allocateChunk(byteCount);
        makeResident(address, byteCount);
        return address;
    }

    /** Clears a range. In native code, the page faults do not delay a garbage collection. */
    static void makeResident(long address, long byteCount) {
        try {
            MEMSET.invokeExact(address, 0, byteCount);
        } catch (Throwable cause) {
            throw new IllegalStateException("memset of address " + address + " failed", cause);
        }
    }

    static void freeChunk(long address, long byteCount) {
        try {
            if (byteCount >= HUGE_PAGE_BYTES) {
                // The C library may keep a freed range resident.
                MADVISE.invokeExact(address, byteCount, MADV_DONTNEED);
            }
            FREE.invokeExact(address);
        } catch (Throwable cause) {
            throw new IllegalStateException("free of address " + address + " failed", cause);
        }
    }

    private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
}
