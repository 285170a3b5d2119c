package io.relaymem.verification.check;

import io.relaymem.verification.history.ActionResult;
import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.history.Call;
import io.relaymem.verification.history.Contents;
import io.relaymem.verification.history.DigestSample;
import io.relaymem.verification.history.Event;
import io.relaymem.verification.history.EventKind;
import io.relaymem.verification.history.HistoryRecord;
import io.relaymem.verification.history.HistoryWriter;
import io.relaymem.verification.history.Mutation;
import io.relaymem.verification.history.ObservedMemory;
import io.relaymem.verification.history.Protocol;
import io.relaymem.verification.history.Query;
import io.relaymem.verification.history.RecallCall;
import io.relaymem.verification.history.RecorderStall;
import io.relaymem.verification.history.Reply;
import io.relaymem.verification.history.ViewSample;
import io.relaymem.verification.history.WriteCall;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Builds a history of one namespace. Each step starts after the previous one ended, unless it is made concurrent. */
final class HistoryBuilder {
    static final String NAMESPACE = "user";
    static final ViewSample.View LEADER_VIEW = new ViewSample.View("legacy", "legacy", 1, 1, true, true);
    static final ViewSample.View FOLLOWER_VIEW = new ViewSample.View("legacy", "legacy", 1, 2, false, true);

    private static final long STEP_MICROS = 1000;

    private final List<HistoryRecord> records = new ArrayList<>();
    private long time = TimeUnit.SECONDS.toMicros(100);
    private long sequence;
    private int node = 1;
    private Protocol protocol = Protocol.HTTP;
    private long latencyMicros = STEP_MICROS;

    static Mutation createRemember(String id, int seed) {
        return new Mutation(Mutation.Kind.REMEMBER, id, seed, 1, seed, 0, 0, null);
    }

    static WriteCall createWrite(String requestId, Mutation... mutations) {
        return new WriteCall(NAMESPACE, requestId, List.of(mutations));
    }

    /** Returns the memory that {@link #createRemember} stores, as a recall without vectors returns it. */
    static ObservedMemory createMemory(String id, long version, int seed) {
        return new ObservedMemory(
                id,
                version,
                Contents.hashContent(Contents.createText(seed), Contents.createTags(1), null),
                0,
                null,
                null);
    }

    void useNode(int nodeId) {
        node = nodeId;
    }

    void useProtocol(Protocol newProtocol) {
        protocol = newProtocol;
    }

    void useLatencyMs(long latencyMs) {
        latencyMicros = latencyMs * 1000;
    }

    void advanceMs(long durationMs) {
        time += durationMs * 1000;
    }

    /** Makes the next attempt start just after the previous attempt's start. */
    void overlapPrevious() {
        time -= latencyMicros + STEP_MICROS - 1;
    }

    void addAttempt(Call call, Reply reply) {
        records.add(new Attempt(node, protocol, node, sequence++, time, time + latencyMicros, call, reply));
        time += latencyMicros + STEP_MICROS;
    }

    /** Adds a write with a new request id that is acknowledged in epoch 1. */
    void addWrite(long index, Mutation... mutations) {
        addAttempt(createWrite("request-" + sequence, mutations), new Reply.Acknowledged(1, index, mutations.length));
    }

    void addRecall(Query query, long index, ObservedMemory... memories) {
        addAttempt(new RecallCall(NAMESPACE, query, 0, false), new Reply.Recalled(index, null, List.of(memories)));
    }

    void addGet(String id, long index, ObservedMemory... memories) {
        addRecall(new Query.ById(id), index, memories);
    }

    void addSample(boolean health, long viewVersion, ViewSample.View view, ViewSample.Fence fence) {
        records.add(new ViewSample(node, health, time, time + 1, viewVersion, view, fence));
        time += STEP_MICROS;
    }

    void addStatus(long viewVersion, ViewSample.View view) {
        addSample(false, viewVersion, view, null);
    }

    void addEvent(EventKind kind) {
        records.add(new Event(time, kind, List.of(node), ""));
        time += STEP_MICROS;
    }

    /** Adds a stall of the recorder that starts with the next step. */
    void addStall(long durationMs) {
        records.add(new RecorderStall(time, time + durationMs * 1000));
    }

    /** Returns the time at which the next step starts. */
    long getTime() {
        return time;
    }

    void addResult(ActionResult result) {
        records.add(result);
    }

    void addDigests(int equalCount, boolean different) {
        records.add(new DigestSample(time, 5, equalCount, different));
    }

    CheckReport checkHistory(Path file) {
        try (HistoryWriter writer = HistoryWriter.create(file)) {
            records.forEach(writer::append);
        }
        return HistoryChecker.checkFile(file);
    }
}
