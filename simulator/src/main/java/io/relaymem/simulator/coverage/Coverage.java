package io.relaymem.simulator.coverage;

import java.util.EnumSet;
import java.util.Set;

/** What one run reached and checked. */
public final class Coverage {
    private final Set<RareState> states = EnumSet.noneOf(RareState.class);
    private int acknowledgedWriteCount;
    private int servedRecallCount;

    public void recordState(RareState state) {
        states.add(state);
    }

    public Set<RareState> getStates() {
        return states;
    }

    public int getAcknowledgedWriteCount() {
        return acknowledgedWriteCount;
    }

    public int getServedRecallCount() {
        return servedRecallCount;
    }

    void countAcknowledgedWrite() {
        acknowledgedWriteCount++;
    }

    void countServedRecall() {
        servedRecallCount++;
    }
}
