package io.relaymem.server.request;

import com.sun.management.UnixOperatingSystemMXBean;
import io.relaymem.config.NodeSettings;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** The node-wide limits on what clients occupy. All loops share one instance. */
public final class ClientBudget {
    private static final long MAX_BUDGET_BYTES = 256 << 20;
    private static final long RESERVED_DESCRIPTORS = 1_024;
    private static final int MAX_LINGERING_REFUSALS = 64;

    private final AtomicInteger connectionCount = new AtomicInteger();
    private final AtomicLong bufferedBytes = new AtomicLong();
    private final AtomicLong requestBytes = new AtomicLong();
    private final AtomicLong reservedReplyBytes = new AtomicLong();
    private final BufferOwners bufferOwners = new BufferOwners(this::getExcessBufferedBytes);
    private final long maxConnections;
    private final long budgetBytes;

    public ClientBudget(NodeSettings settings) {
        // A node's default limit on direct memory is above that of the heap, so one figure serves both.
        this(
                Math.min(settings.maxConnections(), getAvailableDescriptors()),
                Math.min(MAX_BUDGET_BYTES, Runtime.getRuntime().maxMemory() / 4));
    }

    /** {@code budgetBytes} limits the unfinished requests of all loops, and separately their buffers. */
    public ClientBudget(long maxConnections, long budgetBytes) {
        this.maxConnections = maxConnections;
        this.budgetBytes = budgetBytes;
    }

    public int getMaxConnections() {
        return (int) maxConnections;
    }

    public int getConnectionCount() {
        return connectionCount.get();
    }

    /** Returns the size of all incomplete requests and unsent replies. */
    public long getBufferedBytes() {
        return bufferedBytes.get();
    }

    /** Counts a new connection, and returns whether it is within {@code max_connections}. */
    public boolean addConnection() {
        return connectionCount.incrementAndGet() <= maxConnections;
    }

    /** Returns whether a refused connection may stay open for its reply, without taking the reserved descriptors. */
    public boolean allowsLingeringRefusal() {
        return connectionCount.get() - MAX_LINGERING_REFUSALS <= maxConnections;
    }

    public void removeConnection() {
        connectionCount.decrementAndGet();
    }

    public BufferOwners getBufferOwners() {
        return bufferOwners;
    }

    public void addBufferedBytes(long byteCount) {
        bufferedBytes.addAndGet(byteCount);
    }

    /** Returns whether a connection may buffer commands that cannot run yet. They must not displace a large reply, or evict anyone. */
    public boolean allowsReadAhead() {
        return bufferedBytes.get() < budgetBytes / 8 * 3;
    }

    public long getExcessBufferedBytes() {
        return bufferedBytes.get() - budgetBytes;
    }

    /**
     * Raises the reservation of a large reply that is being encoded from {@code previousBytes} to {@code byteCount}. If
     * the other replies and buffers fill half of the budget, it releases the reservation instead and returns false. That
     * is atomic, so one of several growing replies remains.
     */
    synchronized boolean tryReserveReplyBytes(long previousBytes, long byteCount) {
        boolean hasSpace = bufferedBytes.get() + reservedReplyBytes.get() - previousBytes < budgetBytes / 2;
        reservedReplyBytes.addAndGet((hasSpace ? byteCount : 0) - previousBytes);
        return hasSpace;
    }

    void releaseReplyBytes(long byteCount) {
        reservedReplyBytes.addAndGet(-byteCount);
    }

    /** Returns the heap that the unfinished requests of all loops may occupy. */
    long getMaxRequestBytes() {
        return budgetBytes;
    }

    long getRequestBytes() {
        return requestBytes.get();
    }

    void addRequestBytes(long byteCount) {
        requestBytes.addAndGet(byteCount);
    }

    /** Clients must not take the last file descriptors: failing to open a WAL segment would halt the node. */
    private static long getAvailableDescriptors() {
        if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system) {
            long limit = system.getMaxFileDescriptorCount();
            return limit - Math.min(RESERVED_DESCRIPTORS, limit / 2);
        }
        return Long.MAX_VALUE;
    }
}
