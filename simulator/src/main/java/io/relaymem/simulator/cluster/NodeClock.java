package io.relaymem.simulator.cluster;

import io.relaymem.consensus.port.Clock;
import io.relaymem.consensus.port.ClockAnchorStore;
import io.relaymem.simulator.event.EventQueue;
import org.jspecify.annotations.Nullable;

/** One machine's clocks. The monotonic clock can drift or freeze, and the wall clock can jump. */
public final class NodeClock implements Clock, ClockAnchorStore {
    private static final long START_WALL_CLOCK_MS = 1_800_000_000_000L;

    private final EventQueue events;
    private long rateChangeNanos;
    private long valueAtRateChangeNanos;
    private int ratePercent = 100;
    private boolean frozen;
    private long wallClockOffsetMs;
    private @Nullable Anchor anchor;
    private boolean hasRunFast;
    private boolean hasRunSlowly;
    private boolean hasBeenStepped;

    NodeClock(EventQueue events, long originNanos) {
        this.events = events;
        this.valueAtRateChangeNanos = originNanos;
    }

    /** Returns the time of a correct wall clock. */
    public static long getTrueWallClockMs(EventQueue events) {
        return START_WALL_CLOCK_MS + events.getNowNanos() / EventQueue.MILLISECOND;
    }

    @Override
    public long getMonotonicNanos() {
        return valueAtRateChangeNanos + (frozen ? 0 : (events.getNowNanos() - rateChangeNanos) * ratePercent / 100);
    }

    @Override
    public long getWallClockMs() {
        return getTrueWallClockMs(events) + wallClockOffsetMs;
    }

    @Override
    public long getUptimeMs() {
        return Math.floorDiv(getMonotonicNanos(), EventQueue.MILLISECOND);
    }

    @Override
    public ClockAnchorStore getAnchorStore() {
        return this;
    }

    @Override
    public @Nullable Anchor readAnchor() {
        return anchor;
    }

    @Override
    public void writeAnchor(Anchor newAnchor) {
        anchor = newAnchor;
    }

    public boolean hasRunFast() {
        return hasRunFast;
    }

    /** Returns whether the monotonic clock has ever been fast, slow or frozen. */
    public boolean hasHadWrongRate() {
        return hasRunFast || hasRunSlowly;
    }

    /** Returns whether the wall clock has ever been wrong. */
    public boolean hasBeenStepped() {
        return hasBeenStepped;
    }

    void onReboot() {
        anchor = null;
    }

    public void setWallClockOffsetMs(long offsetMs) {
        wallClockOffsetMs = offsetMs;
        hasBeenStepped |= offsetMs != 0;
    }

    /** Sets the speed of the monotonic clock; 100 is correct. */
    public void setRatePercent(int newRatePercent) {
        recordRateChange();
        ratePercent = newRatePercent;
        hasRunFast |= newRatePercent > 100;
        hasRunSlowly |= newRatePercent < 100;
    }

    /** Adds {@code stepMs} to the monotonic clock at once. */
    public void stepUptime(long stepMs) {
        valueAtRateChangeNanos += stepMs * EventQueue.MILLISECOND;
        hasRunFast |= stepMs > 0;
    }

    void setFrozen(boolean newFrozen) {
        recordRateChange();
        frozen = newFrozen;
        hasRunSlowly |= newFrozen;
    }

    /** Returns the simulated time in which the running clock advances by at least {@code localNanos}. */
    long toSimulatedNanos(long localNanos) {
        return Math.ceilDiv(localNanos * 100, ratePercent);
    }

    private void recordRateChange() {
        valueAtRateChangeNanos = getMonotonicNanos();
        rateChangeNanos = events.getNowNanos();
    }
}
