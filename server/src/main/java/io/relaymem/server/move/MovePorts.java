package io.relaymem.server.move;

import io.relaymem.engine.move.Move;
import io.relaymem.engine.move.MoveStatus;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The clock, threads and network of a {@link SlotMover}. It calls them on the replica's thread, where all callbacks run too. */
public interface MovePorts {
    long getNowNanos();

    /** Returns a random value other than 0. */
    long createMoveId();

    /** Runs {@code task} outside any call of the replica, and then polls the replica. Any thread may call this. */
    void scheduleTask(long delayNanos, Runnable task);

    /** Tells the operator about a step of {@code move}. */
    void reportStep(Move move, String description);

    /** Runs {@code task} on a thread that may be busy for a millisecond. */
    void runInBackground(Runnable task);

    /** Returns the names of the fleet's other clusters. */
    List<String> listOtherClusters();

    /** Reads the claims of {@code cluster} linearizably. The callback runs once, with null if no answer arrived in time. */
    void fetchClaims(String cluster, Consumer<@Nullable SlotClaims> callback);

    /**
     * Passes {@code command} to {@link MoveReceiver#receiveCommand} on the leader of {@code cluster}. The callback runs once, with
     * null if no answer arrived in time; the command may then still be applied.
     */
    void sendCommand(String cluster, byte[] command, Consumer<@Nullable MoveStatus> callback);
}
