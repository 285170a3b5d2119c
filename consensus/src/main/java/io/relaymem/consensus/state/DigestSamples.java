package io.relaymem.consensus.state;

import io.relaymem.consensus.message.DigestSample;
import io.relaymem.consensus.port.StateMachine;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/** This node's digests at the recent indexes at which its state machine was idle, and its samples of the memories, which it also has under load. */
public final class DigestSamples {
    private static final int CAPACITY = 1 << 10;

    /** At four samples a second, these cover a peer that is 16 s behind. */
    private static final int MAX_MEMORY_SAMPLE_COUNT = 64;

    private final Deque<DigestSample> memorySamples = new ArrayDeque<>(List.of(DigestSample.NONE));
    private final DigestSample[] samples = new DigestSample[CAPACITY];
    private final ReplicaState state;
    private DigestSample latest = DigestSample.NONE;
    private boolean hasUnreportedMemorySample;

    DigestSamples(ReplicaState state) {
        this.state = state;
        Arrays.fill(samples, DigestSample.NONE);
    }

    /** Must not be called while a snapshot is loading. */
    public void recordSamples() {
        StateMachine stateMachine = state.getContext().ports().stateMachine();
        long index = state.getApplied().getClientIndex();
        if (index != latest.index() && stateMachine.getPendingBytes() == 0) {
            latest = new DigestSample(index, stateMachine.getDigest());
            samples[Math.floorMod(index, CAPACITY)] = latest;
        }
        DigestSample memorySample = stateMachine.getMemorySample();
        if (memorySample.index() > -memorySamples.getLast().index()) {
            memorySamples.add(new DigestSample(-memorySample.index(), memorySample.digest()));
            hasUnreportedMemorySample = true;
            if (memorySamples.size() > MAX_MEMORY_SAMPLE_COUNT) {
                memorySamples.removeFirst();
            }
        }
    }

    /** Returns whether this node is known to have had another digest at the index of {@code sample}. */
    public boolean contradictsSample(DigestSample sample) {
        if (sample.index() < 0) {
            return memorySamples.stream()
                    .anyMatch(own -> own.index() == sample.index() && own.digest() != sample.digest());
        }
        DigestSample own = samples[Math.floorMod(sample.index(), CAPACITY)];
        return own.index() == sample.index() && own.digest() != sample.digest();
    }

    /** Returns the sample for the next reports. That of an idle state machine also covers the last entries before a pause. */
    DigestSample takeReportedSample() {
        DigestSample sample = hasUnreportedMemorySample ? memorySamples.getLast() : latest;
        hasUnreportedMemorySample = false;
        return sample;
    }
}
