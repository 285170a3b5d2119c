package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.LEGACY;
import static io.relaymem.consensus.log.Layer.RAFT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.log.DamagedEntryException;
import io.relaymem.consensus.log.Entry;
import io.relaymem.consensus.log.EntryBatch;
import io.relaymem.consensus.log.EntryFormat;
import io.relaymem.consensus.log.EntryLog;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.message.Message;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import io.relaymem.simulator.network.Packet;
import io.relaymem.simulator.script.Script;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A bit flips in a command or an entry in one node's memory. That node stops, and no other stores the damage. */
class DamagedEntryTest extends Scenario {
    @Test
    void everyFlippedBitOfAnEntryIsFound() {
        script.enterRaftPhase(C);
        appendInIsolation(C);
        EntryLog log = getState(C).getLog(RAFT);
        EntryBatch batch = log.getBatch(log.getLastIndex() - 1, log.getLastIndex(), Integer.MAX_VALUE);
        ByteBuffer bytes = batch.bytes();

        for (int bit = 0; bit < Byte.SIZE * bytes.limit(); bit++) {
            flipBit(bytes, bit);
            assertThatThrownBy(() -> EntryFormat.requireIntact(batch, log.getBase()), "bit %d", bit)
                    .isInstanceOf(DamagedEntryException.class);
            flipBit(bytes, bit);
        }
    }

    @Test
    void followerRefusesADamagedEntryAndGetsItAgain() {
        script.enterRaftPhase(C);
        Position previousEnd = getState(A).getEnd();
        Interceptor appends = holdMessages(selectAppends(RAFT).to(A));
        script.commitWrite(C);
        Packet packet = appends.getPackets().stream()
                .filter(held -> ((Message.Append) held.message()).entries().entryCount() > 0)
                .findFirst()
                .orElseThrow();
        flipBit(((Message.Append) packet.message()).entries().bytes(), Byte.SIZE * 70);

        script.getNetwork().deliverPacket(packet);
        exchangeMessages();
        assertThat(getState(A).getEnd()).isEqualTo(previousEnd);

        appends.stopIntercepting();
        script.replicateLogs();
        assertThat(getState(A).getEnd()).isEqualTo(getState(C).getEnd());
    }

    @Test
    void damagedEpochDoesNotMatchAConflictingEntry() {
        script.enterRaftPhase(A);
        appendInIsolation(A);
        Position conflicting = getState(A).getEnd();
        script.runOnly(B, C, D, E).electLeader(C, RAFT);
        script.replicateLogs();
        Interceptor appends = holdMessages(MessageFilter.ofType(
                        Message.Append.class, append -> append.entries().entryCount() > 0)
                .to(A));
        script.runAll().runUntil("C sends its start entry", appends::hasPackets);
        Packet packet = appends.getPackets().getFirst();
        ((Message.Append) packet.message()).entries().bytes().putLong(5, conflicting.epoch());
        script.getNetwork().deliverPacket(packet);
        exchangeMessages();
        assertThat(getState(A).getLayer(RAFT).getCommitIndex()).isLessThan(conflicting.index());
        appends.stopIntercepting();
    }

    /** The offsets are in the epoch, the timestamp, the key and the command. */
    @ParameterizedTest
    @ValueSource(ints = {5, 13, 21, 70})
    void leaderStopsInsteadOfReplicatingADamagedEntry(int offset) {
        script.enterRaftPhase(C);
        Position expectedEnd = getState(A).getEnd();
        appendInIsolation(C);
        damageLastEntry(C, RAFT, offset);

        script.runOnly(A, C).replicateLogs();

        assertThat(getState(A).getEnd()).isEqualTo(expectedEnd);
        assertThat(getNode(C).isRunning()).isFalse();
    }

    @Test
    void sourceOfAFetchStopsAndSuppliesTheIntactEntryAfterItsRestart() {
        script.enterLegacyPhase(C);
        WriteAttempt write = script.runOnly(C, D, E).commitWrite(C);
        damageLastEntry(E, LEGACY, 70);

        script.runOnly(A, B, E).tryElectLeader(A, LEGACY, 3);
        assertThat(getNode(E).isRunning()).isFalse();

        getNode(E).startProcess();
        script.electLeader(A, LEGACY);
        script.replicateLogs();
        assertThat(getState(A).getApplied().getClientIndex())
                .isGreaterThan(write.getCommittedEntries().getFirst().index());
    }

    @ParameterizedTest
    @ValueSource(ints = {A, B})
    void commandThatIsDamagedAfterParsingReachesNoLog(int receiverId) {
        script.enterRaftPhase(A);
        script.runOnly(receiverId);
        WriteAttempt write = script.getCluster().submitWrite(receiverId, script.createWrite(Script.NAMESPACE), true);
        getNode(receiverId).markMemoryDamaged();
        write.getCommand()[40] ^= 1;

        script.replicateLogs();
        assertThat(getNode(receiverId).isRunning()).isFalse();

        getNode(receiverId).startProcess();
        assertThat(getNode(receiverId).getLowestStatus()).isEqualTo(DiskStatus.CURRENT);
        assertThat(getState(receiverId).getEnd()).isEqualTo(getState(C).getEnd());
        assertThat(write.isCommitted()).isFalse();
    }

    @Test
    void entryThatWasDamagedBeforeTheWalStoredItQuarantinesTheDisk() {
        script.enterRaftPhase(C);
        appendInIsolation(C);
        damageLastEntry(C, RAFT, 70);
        getNode(C).callReplica(replica -> replica.getState().rewriteRaftLog());
        exchangeMessages();

        // Tells the invariants that the files are damaged.
        getNode(C).getDisk().restoreImage(getNode(C).getDisk().copyImage());
        getNode(C).startProcess();

        assertThat(getNode(C).getLowestStatus()).isEqualTo(DiskStatus.STALE);
    }

    private void damageLastEntry(int nodeId, Layer layer, int offset) {
        EntryLog log = getState(nodeId).getLog(layer);
        Entry entry = log.getEntry(log.getLastIndex());
        getNode(nodeId).markMemoryDamaged();
        flipBit(entry.buffer(), Byte.SIZE * (entry.offset() + offset) + 2);
    }

    private static void flipBit(ByteBuffer bytes, int bit) {
        bytes.put(bit / Byte.SIZE, (byte) (bytes.get(bit / Byte.SIZE) ^ (1 << (bit % Byte.SIZE))));
    }
}
