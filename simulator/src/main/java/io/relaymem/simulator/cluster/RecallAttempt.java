package io.relaymem.simulator.cluster;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.RequestException;
import io.relaymem.consensus.Replica;
import io.relaymem.consensus.request.ReadSubmission;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.engine.MemoryView;
import io.relaymem.engine.RecallSink;
import io.relaymem.engine.query.ListCursor;
import io.relaymem.server.request.BarrierKeys;
import io.relaymem.simulator.model.Memory;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** One attempt of a recall. It reads the engine at the earliest permitted moment, when stale state is most likely. */
public final class RecallAttempt extends Attempt<RecallAttempt.Outcome> implements ReadSubmission {
    /** The answer to a recall. */
    public sealed interface Outcome {}

    /** The memories, or for a namespace listing the names, in the state at {@code index}. */
    public record Served(long index, List<Memory> memories, List<String> namespaces) implements Outcome {}

    /** A retryable failure. */
    public record Refused(Refusal refusal) implements Outcome {}

    private static final class Collector implements RecallSink {
        final List<Memory> memories = new ArrayList<>();
        List<String> namespaces = List.of();
        long stateIndex;
        byte @Nullable [] nextCursor;

        Served executeRecall(SimulatedNode node, RecallRequest request) {
            node.getEngine().recall(request, this);
            return new Served(stateIndex, memories, namespaces);
        }

        @Override
        public void onHeader(long index, byte @Nullable [] cursor, int memoryCount) {
            stateIndex = index;
            nextCursor = cursor;
        }

        @Override
        public void onMemory(MemoryView memory) {
            memories.add(Memory.copyOf(memory));
        }

        @Override
        public void onNamespaces(long index, byte @Nullable [] cursor, List<byte[]> names) {
            stateIndex = index;
            namespaces = names.stream().map(Memory::toText).toList();
        }
    }

    private final RecallRequest request;
    private byte @Nullable [] nextCursor;

    RecallAttempt(int id, SimulatedNode node, RecallRequest request) {
        super(id, node);
        this.request = request;
    }

    /** Reads the present state of {@code node}. */
    public static Served executeRecall(SimulatedNode node, RecallRequest request) {
        return new Collector().executeRecall(node, request);
    }

    public RecallRequest getRequest() {
        return request;
    }

    /** Returns the cursor of a served list's next page, or null. */
    public byte @Nullable [] getNextCursor() {
        return nextCursor;
    }

    public boolean isServed() {
        return getOutcome() instanceof Served;
    }

    @Override
    public long getNamespaceHash() {
        return BarrierKeys.computeNamespaceHash(request);
    }

    @Override
    public long getMinIndex() {
        return ListCursor.computeMinIndex(request);
    }

    @Override
    public boolean namesIndex(LongPredicate condition) {
        return getNode().getEngine().getSlotTable().namesOwnIndex(request, condition);
    }

    @Override
    public boolean mayHaveDueMemory(long timeMs) {
        return getNode().getEngine().mayHaveDueMemory(request.namespace(), timeMs);
    }

    @Override
    public void allow() {
        Collector collector = new Collector();
        Served served;
        try {
            served = collector.executeRecall(getNode(), request);
        } catch (RequestException error) {
            if (isRefusedByMove(error)) {
                refuse(error.getCode() == ErrorCode.INDEX_LOST ? Refusal.INDEX_LOST : Refusal.REPLICA_BEHIND);
                return;
            }
            // Only a listing reaches the engine while an expiry is overdue.
            if (!(request instanceof RecallRequest.ListNamespaces)
                    || request.minIndex() != RecallRequest.LINEARIZABLE
                    || error.getCode() != ErrorCode.REPLICA_BEHIND) {
                throw error;
            }
            refuse(Refusal.REPLICA_BEHIND);
            return;
        }
        nextCursor = collector.nextCursor;
        recordOutcome(served);
    }

    @Override
    public void refuse(Refusal refusal) {
        recordOutcome(new Refused(refusal));
    }

    private boolean isRefusedByMove(RequestException error) {
        return getNode().getEngine().getSlotTable().isInitialized()
                && Set.of(ErrorCode.WRONG_CLUSTER, ErrorCode.REPLICA_BEHIND, ErrorCode.INDEX_LOST)
                        .contains(error.getCode());
    }

    @Override
    String describeRequest() {
        return "recall of " + Memory.toText(request.namespace()) + " with minIndex=" + request.minIndex();
    }

    @Override
    void passToReplica(Replica replica) {
        replica.submitRead(this);
    }
}
