package io.relaymem.cluster.delay;

import java.lang.foreign.Arena;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Writes each packet of a TUN queue back to it after a fixed delay, in order and without allocating. */
final class PacketForwarder implements Runnable {
    static final int MAX_PACKET_BYTES = 65_535;

    private static final int BUFFER_BYTES = 64 << 20;
    private static final int MAX_PACKET_COUNT = 1 << 16;
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final TunQueue queue;
    private final long delayNanos;
    private final boolean busyPolling;

    // A ring of packets. A position counts all bytes ever read; a packet at the end extends into the spare bytes.
    private final long bufferAddress =
            Arena.global().allocate(BUFFER_BYTES + MAX_PACKET_BYTES).address();
    private final long[] dueNanos = new long[MAX_PACKET_COUNT];
    private final int[] packetLengths = new int[MAX_PACKET_COUNT];
    private int headIndex;
    private int packetCount;
    private long headPosition;
    private long tailPosition;

    /** With {@code busyPolling}, the thread never sleeps, so no wake-up adds to the delay. */
    PacketForwarder(TunQueue queue, long delayNanos, boolean busyPolling) {
        this.queue = queue;
        this.delayNanos = delayNanos;
        this.busyPolling = busyPolling;
    }

    @Override
    public void run() {
        while (true) {
            // Reads and writes alternate, because a packet's delay starts only when it has been read.
            boolean received = tryReceivePacket();
            boolean delivered = tryDeliverPacket();
            if (!received && !delivered && !busyPolling) {
                waitForWork();
            }
        }
    }

    private boolean tryReceivePacket() {
        int length = isFull() ? 0 : queue.readPacket(computeAddress(tailPosition), MAX_PACKET_BYTES);
        if (length == 0) {
            return false;
        }
        int index = (headIndex + packetCount) % MAX_PACKET_COUNT;
        dueNanos[index] = System.nanoTime() + delayNanos;
        packetLengths[index] = length;
        packetCount++;
        tailPosition += length;
        return true;
    }

    private boolean tryDeliverPacket() {
        if (packetCount == 0 || dueNanos[headIndex] - System.nanoTime() > 0) {
            return false;
        }
        queue.writePacket(computeAddress(headPosition), packetLengths[headIndex]);
        headPosition += packetLengths[headIndex];
        headIndex = (headIndex + 1) % MAX_PACKET_COUNT;
        packetCount--;
        return true;
    }

    private void waitForWork() {
        long timeoutNanos =
                packetCount == 0 ? IDLE_TIMEOUT_NANOS : Math.max(0, dueNanos[headIndex] - System.nanoTime());
        if (isFull()) {
            LockSupport.parkNanos(timeoutNanos);
        } else {
            queue.waitForPacket(timeoutNanos);
        }
    }

    /** While the ring is full, packets wait in the device's queue, which drops its excess. */
    private boolean isFull() {
        return packetCount == MAX_PACKET_COUNT || tailPosition - headPosition > BUFFER_BYTES - MAX_PACKET_BYTES;
    }

    private long computeAddress(long position) {
        return bufferAddress + position % BUFFER_BYTES;
    }
}
