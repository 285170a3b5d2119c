package io.relaymem.bench.delay;

import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Writes each packet of a TUN queue back to it after the sender's link, the delay between the zones, and the receiver's
 * link. It keeps the order between two addresses, and does not allocate.
 */
final class PacketForwarder implements Runnable {
    static final int MAX_PACKET_BYTES = 65_535;

    private static final int BUFFER_BYTES = 64 << 20;
    private static final int MAX_PACKET_COUNT = 1 << 16;
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MAX_ERROR_NANOS = PacketCounts.MAX_ERROR.toNanos();
    private static final long ORIGIN_NANOS = System.nanoTime();
    private static final ValueLayout.OfInt IP_ADDRESS = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);
    private static final int IP_VERSION = 4;
    private static final int SOURCE_OFFSET = 12;
    private static final int DESTINATION_OFFSET = 16;

    /** The step that a packet completes at its due time. */
    private enum Step {
        TRANSIT,
        RECEIVER_LINK,
        DELIVERED
    }

    private final TunQueue queue;
    private final LinkScheduler links;
    private final PacketCounter counter;
    private final boolean busyPolling;

    // A ring of packets. A position counts all bytes ever read; a packet at the end extends into the spare bytes.
    private final MemorySegment buffer = Arena.global().allocate(BUFFER_BYTES + MAX_PACKET_BYTES);
    private final long[] dueNanos = new long[MAX_PACKET_COUNT];

    /** The longest time that each packet can have waited in the device's queue. */
    private final long[] queueNanos = new long[MAX_PACKET_COUNT];

    private final long[] positions = new long[MAX_PACKET_COUNT];
    private final int[] packetLengths = new int[MAX_PACKET_COUNT];
    private final Step[] steps = new Step[MAX_PACKET_COUNT];
    private final IntHeapPriorityQueue pendingIndexes =
            new IntHeapPriorityQueue(MAX_PACKET_COUNT, this::comparePackets);
    private int headIndex;
    private int packetCount;
    private long headPosition;
    private long tailPosition;

    /** The latest time at which the device's queue was known to be empty. */
    private long lastEmptyNanos;

    /** With {@code busyPolling}, the thread never sleeps, so no wake-up adds to the delay. */
    PacketForwarder(TunQueue queue, LinkScheduler links, PacketCounter counter, boolean busyPolling) {
        this.queue = queue;
        this.links = links;
        this.counter = counter;
        this.busyPolling = busyPolling;
    }

    private int comparePackets(int firstIndex, int secondIndex) {
        int order = Long.compare(dueNanos[firstIndex], dueNanos[secondIndex]);
        return order != 0 ? order : Long.compare(positions[firstIndex], positions[secondIndex]);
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
        long offset = tailPosition % BUFFER_BYTES;
        if (isFull()) {
            return false;
        }
        long nowNanos = getElapsedNanos();
        int length = queue.readPacket(buffer.address() + offset, MAX_PACKET_BYTES);
        if (length == 0) {
            lastEmptyNanos = nowNanos;
            return false;
        }
        if (buffer.get(ValueLayout.JAVA_BYTE, offset) >> 4 != IP_VERSION) {
            // The kernel's IPv6 router solicitations.
            return true;
        }
        int source = buffer.get(IP_ADDRESS, offset + SOURCE_OFFSET);
        int destination = buffer.get(IP_ADDRESS, offset + DESTINATION_OFFSET);
        counter.countPacket(source, destination, links.getZoneIndex(source) != links.getZoneIndex(destination), length);
        int index = (headIndex + packetCount) % MAX_PACKET_COUNT;
        long readNanos = getElapsedNanos();
        dueNanos[index] = links.reserveLink(source, readNanos) + links.getDelayNanos(source, destination);
        queueNanos[index] = readNanos - lastEmptyNanos;
        positions[index] = tailPosition;
        packetLengths[index] = length;
        steps[index] = Step.TRANSIT;
        pendingIndexes.enqueue(index);
        packetCount++;
        tailPosition += length;
        return true;
    }

    private boolean tryDeliverPacket() {
        long nowNanos = getElapsedNanos();
        while (!pendingIndexes.isEmpty() && dueNanos[pendingIndexes.firstInt()] <= nowNanos) {
            int index = pendingIndexes.firstInt();
            long offset = positions[index] % BUFFER_BYTES;
            if (steps[index] == Step.RECEIVER_LINK) {
                queue.writePacket(buffer.address() + offset, packetLengths[index]);
                if (queueNanos[index] + getElapsedNanos() - dueNanos[index] > MAX_ERROR_NANOS) {
                    counter.countLatePacket();
                }
                releasePacket(pendingIndexes.dequeueInt());
                return true;
            }
            // The link is reserved on arrival. An earlier reservation would hold up the packets with shorter delays.
            dueNanos[index] = links.reserveLink(buffer.get(IP_ADDRESS, offset + DESTINATION_OFFSET), dueNanos[index]);
            steps[index] = Step.RECEIVER_LINK;
            pendingIndexes.changed();
        }
        return false;
    }

    private void releasePacket(int index) {
        steps[index] = Step.DELIVERED;
        while (packetCount > 0 && steps[headIndex] == Step.DELIVERED) {
            headPosition += packetLengths[headIndex];
            headIndex = (headIndex + 1) % MAX_PACKET_COUNT;
            packetCount--;
        }
    }

    private void waitForWork() {
        long timeoutNanos = pendingIndexes.isEmpty()
                ? IDLE_TIMEOUT_NANOS
                : Math.max(0, dueNanos[pendingIndexes.firstInt()] - getElapsedNanos());
        if (isFull()) {
            LockSupport.parkNanos(timeoutNanos);
        } else {
            queue.waitForPacket(timeoutNanos);
            // The time of the wake-up cannot be measured.
            lastEmptyNanos = getElapsedNanos();
        }
    }

    /** While the ring is full, packets wait in the device's queue, which drops its excess. */
    private boolean isFull() {
        return packetCount == MAX_PACKET_COUNT || tailPosition - headPosition > BUFFER_BYTES - MAX_PACKET_BYTES;
    }

    private static long getElapsedNanos() {
        return System.nanoTime() - ORIGIN_NANOS;
    }
}
