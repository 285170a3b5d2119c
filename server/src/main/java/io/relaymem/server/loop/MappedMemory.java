package io.relaymem.server.loop;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Anonymous memory mappings, of which any range of whole pages can be returned to the kernel. */
final class MappedMemory {
    static final int HUGE_PAGE_BYTES = 2 << 20;

    private static final int PROT_READ_WRITE = 0x3;
    private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
    private static final long MAP_FAILED = -1;
    private static final int MADV_HUGEPAGE = 14;

    private static final MethodHandle MMAP = CLibrary.linkFunction(
            "mmap", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
    private static final MethodHandle MUNMAP =
            CLibrary.linkFunction("munmap", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG));
    private static final MethodHandle MADVISE =
            CLibrary.linkFunction("madvise", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));
    private static final MethodHandle MEMSET =
            CLibrary.linkFunction("memset", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_INT, JAVA_LONG));

    private MappedMemory() {}

    /** Maps {@link #HUGE_PAGE_BYTES} of resident zeros, which are one huge page if the kernel has any. */
    @SuppressWarnings("restricted")
    static MemorySegment mapHugePage() {
        long mappedBytes = 2L * HUGE_PAGE_BYTES;
        try {
            long start = (long) MMAP.invokeExact(0L, mappedBytes, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS, -1, 0L);
            if (start != MAP_FAILED) {
                long address = (start + HUGE_PAGE_BYTES) & -HUGE_PAGE_BYTES;
                long end = address + HUGE_PAGE_BYTES;
                unmapRange(start, address - start);
                unmapRange(end, start + mappedBytes - end);
                MADVISE.invokeExact(address, (long) HUGE_PAGE_BYTES, MADV_HUGEPAGE);
                // In native code, the page fault does not delay a garbage collection.
                MEMSET.invokeExact(address, 0, (long) HUGE_PAGE_BYTES);
                return MemorySegment.ofAddress(address).reinterpret(HUGE_PAGE_BYTES);
            }
        } catch (Throwable cause) {
            throw new IllegalStateException("mmap of " + mappedBytes + " bytes failed", cause);
        }
        throw new OutOfMemoryError("cannot map " + mappedBytes + " bytes of memory");
    }

    /** A later access to the range ends the process. */
    static void unmapRange(long address, long byteCount) {
        try {
            if (byteCount > 0) {
                MUNMAP.invokeExact(address, byteCount);
            }
        } catch (Throwable cause) {
            throw new IllegalStateException("munmap of address " + address + " failed", cause);
        }
    }
}
