package io.relaymem.consensus.state;

import io.relaymem.consensus.message.DigestSample;
import io.relaymem.consensus.port.StateMachine;
import java.util.Arrays;

/** This node's digests at the recent indexes at which its state machine was idle. */
public final class DigestSamples {
    private static final int CAPACITY = 1 << 10;

    private final DigestSample[] samples = new DigestSample[CAPACITY];
    private final ReplicaState state;
    private DigestSample latest = DigestSample.NONE;

    DigestSamples(ReplicaState state) {
        this.state = state;
        Arrays.fill(samples, DigestSample.NONE);
    }

    /** Must not be called while a snapshot is loading. */
    public void recordSampleIfIdle() {
        StateMachine stateMachine = state.getContext().ports().stateMachine();
        long index = state.getApplied().getClientIndex();
        if (index != latest.index() && stateMachine.getPendingBytes() == 0) {
            latest = new DigestSample(index, stateMachine.getDigest());
            samples[Math.floorMod(index, CAPACITY)] = latest;
        }
    }

    /** Returns whether this node is known to have had another digest at the index of {@code sample}. */
    public boolean contradictsSample(DigestSample sample) {
        DigestSample own = samples[Math.floorMod(sample.index(), CAPACITY)];
        return own.index() == sample.index() && own.digest() != sample.digest();
    }

    DigestSample getLatest() {
        return latest;
    }
}
