package io.relaymem.bench.delay;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import io.relaymem.admin.ClusterException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.TimeUnit;

/** One non-blocking queue of a Linux TUN device. It serves one thread, and stays open until the process exits. */
final class TunQueue {
    private static final String CLONE_DEVICE = "/dev/net/tun";
    private static final int O_RDWR = 0x2;
    private static final int O_NONBLOCK = 0x800;
    private static final int TUNSETIFF = 0x400454ca;
    private static final short IFF_TUN = 0x1;
    private static final short IFF_MULTI_QUEUE = 0x100;
    private static final short IFF_NO_PI = 0x1000;
    private static final int IFREQ_BYTES = 40;
    private static final int IFREQ_FLAGS_OFFSET = 16;
    private static final short POLLIN = 1;
    private static final int EINTR = 4;
    private static final int EAGAIN = 11;
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final MethodHandle OPEN = linkFunction("open");
    private static final MethodHandle IOCTL = linkFunction("ioctl");
    private static final MethodHandle READ = linkFunction("read");
    private static final MethodHandle WRITE = linkFunction("write");
    private static final MethodHandle PPOLL = linkFunction("ppoll");

    private final MemorySegment callState = Arena.global().allocate(Linker.Option.captureStateLayout());
    private final MemorySegment pollDescriptor = Arena.global().allocate(JAVA_INT, 2);
    private final MemorySegment pollTimeout = Arena.global().allocate(JAVA_LONG, 2);
    private final int fileDescriptor;

    /** Adds a queue to the device {@code deviceName}, which is created if it does not exist. */
    TunQueue(String deviceName) {
        fileDescriptor =
                callFunction(OPEN, Arena.global().allocateFrom(CLONE_DEVICE).address(), O_RDWR | O_NONBLOCK, 0);
        if (fileDescriptor < 0) {
            throw createException("the network delay needs read and write access to " + CLONE_DEVICE);
        }
        MemorySegment request = Arena.global().allocate(IFREQ_BYTES, Long.BYTES);
        request.setString(0, deviceName);
        request.set(JAVA_SHORT, IFREQ_FLAGS_OFFSET, (short) (IFF_TUN | IFF_MULTI_QUEUE | IFF_NO_PI));
        if (callFunction(IOCTL, fileDescriptor, TUNSETIFF, request.address()) < 0) {
            throw createException("cannot create the TUN device " + deviceName);
        }
        pollDescriptor.set(JAVA_INT, 0, fileDescriptor);
        pollDescriptor.set(JAVA_SHORT, Integer.BYTES, POLLIN);
    }

    /** Copies the next outgoing packet to {@code address}, and returns its length, or 0 if there is none. */
    int readPacket(long address, int maxLength) {
        int length = callFunction(READ, fileDescriptor, address, maxLength);
        if (length < 0 && getErrno() != EAGAIN && getErrno() != EINTR) {
            throw createException("cannot read from the TUN device");
        }
        return Math.max(0, length);
    }

    /** Delivers a packet as incoming. */
    void writePacket(long address, int length) {
        if (callFunction(WRITE, fileDescriptor, address, length) < 0) {
            throw createException("cannot write " + length + " bytes to the TUN device");
        }
    }

    /** Returns when a packet can be read, after {@code timeoutNanos}, or on a signal. */
    void waitForPacket(long timeoutNanos) {
        pollTimeout.setAtIndex(JAVA_LONG, 0, timeoutNanos / SECOND_NANOS);
        pollTimeout.setAtIndex(JAVA_LONG, 1, timeoutNanos % SECOND_NANOS);
        if (callFunction(PPOLL, pollDescriptor.address(), 1, pollTimeout.address()) < 0 && getErrno() != EINTR) {
            throw createException("cannot poll the TUN device");
        }
    }

    /** All five functions take at most four integer registers, and their results fit in an int. */
    @SuppressWarnings("restricted")
    private static MethodHandle linkFunction(String name) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name),
                FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                Linker.Option.captureCallState("errno"));
    }

    private int callFunction(MethodHandle function, long first, long second, long third) {
        try {
            return (int) function.invokeExact(callState, first, second, third, 0L);
        } catch (Throwable e) {
            throw new IllegalStateException("a native call failed", e);
        }
    }

    private int getErrno() {
        return callState.get(JAVA_INT, 0);
    }

    private ClusterException createException(String message) {
        return new ClusterException(message + " (errno " + getErrno() + ")");
    }
}
