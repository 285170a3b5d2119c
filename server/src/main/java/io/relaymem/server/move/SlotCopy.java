package io.relaymem.server.move;

import io.relaymem.engine.SlotReader;
import io.relaymem.engine.copy.ExportedChunk;
import io.relaymem.engine.move.Move;
import io.relaymem.engine.move.MoveCodec;
import io.relaymem.engine.move.MoveCommand;
import io.relaymem.engine.move.MoveStatus;
import io.relaymem.engine.store.EngineState;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends the chunks of one attempt, as one stream for each partition. A <em>round</em> ends once the target has confirmed, for
 * each partition, the digest of a state that was read during the round.
 */
final class SlotCopy {
    /** A stream that has finished a long round continues after this many retry delays, so that its changes do not pile up. */
    private static final int IDLE_RETRY_COUNT = 25;

    /** With a rate limit, the smaller chunks delay the clients' writes less. */
    private static final int THROTTLED_CHUNK_DIVISOR = 4;

    /** A chunk whose command is encoded. {@code command} is null if the target needs none. */
    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    private record PreparedChunk(ExportedChunk exported, byte @Nullable [] command) {}

    private final MoveContext context;
    private final StepRunner steps;
    private final SlotReader reader;
    private final Move move;
    private final long maxBytesPerSecond;
    private final int chunkBytes;
    private final long estimatedBytes;
    private final Consumer<@Nullable MoveStatus> onFailure;
    private final List<Stream> streams;
    private int round;
    private long minIndex;
    private Runnable onRoundEnd = () -> {};
    private long copiedBytes;
    private long nextSendNanos;
    private boolean hasExpiringMemories;

    /** {@code onFailure} gets the target's refusal, or null if the export was interrupted. */
    SlotCopy(
            MoveContext context,
            StepRunner steps,
            Move move,
            long maxBytesPerSecond,
            Consumer<@Nullable MoveStatus> onFailure) {
        this.context = context;
        this.steps = steps;
        this.reader = context.engine().openSlotReader(move.slots());
        this.move = move;
        this.maxBytesPerSecond = maxBytesPerSecond;
        this.chunkBytes = context.limits().chunkBytes() / (maxBytesPerSecond == 0 ? 1 : THROTTLED_CHUNK_DIVISOR);
        this.estimatedBytes = context.engine().estimateSlotBytes(move.slots());
        this.onFailure = onFailure;
        this.streams = IntStream.range(0, EngineState.PARTITION_COUNT)
                .mapToObj(Stream::new)
                .toList();
        this.nextSendNanos = context.ports().getNowNanos();
    }

    /** With a positive {@code sealIndex}, the round is the last one: it reads no earlier state, and nothing follows it. */
    void runRound(long sealIndex, Runnable callback) {
        round++;
        minIndex = sealIndex;
        onRoundEnd = callback;
        streams.forEach(stream -> stream.startChunk(/* isThrottled= */ round == 1));
    }

    long getCopiedBytes() {
        return copiedBytes;
    }

    boolean hasExpiringMemories() {
        return hasExpiringMemories;
    }

    long getLatestRequestTimeMs() {
        return reader.getLatestRequestTimeMs();
    }

    List<Long> getChunkCounts() {
        return streams.stream().map(stream -> stream.chunkCount).toList();
    }

    void close() {
        reader.close();
    }

    /** The rate doubles whenever another two sizes of the slots are sent, so that the copy overtakes any writes. */
    private long computeSendNanos(long byteCount) {
        long doublingCount = Math.min(20, copiedBytes / (2 * estimatedBytes + 4 * maxBytesPerSecond));
        return (TimeUnit.SECONDS.toNanos(byteCount) / maxBytesPerSecond) >> doublingCount;
    }

    private final class Stream {
        private final int partition;
        private long chunkCount;
        private boolean isBusy;
        private int finishedRound;

        /** The digest that the target has confirmed for its present copy, or null. */
        private @Nullable Long confirmedDigest;

        Stream(int partition) {
            this.partition = partition;
        }

        void startChunk(boolean isThrottled) {
            if (isBusy) {
                return;
            }
            isBusy = true;
            if (!isThrottled || maxBytesPerSecond == 0 || minIndex > 0) {
                readChunk(0);
                return;
            }
            long nowNanos = context.ports().getNowNanos();
            long delayNanos = Math.max(0, nextSendNanos - nowNanos);
            nextSendNanos = nowNanos + delayNanos + computeSendNanos(chunkBytes);
            steps.scheduleTask(delayNanos, () -> readChunk(chunkBytes));
        }

        private void readChunk(int reservedBytes) {
            int chunkRound = round;
            long chunkMinIndex = minIndex;
            steps.readSlots(
                    () -> prepareChunk(chunkMinIndex),
                    chunk -> sendChunk(chunk, chunkRound, reservedBytes),
                    () -> onFailure.accept(null));
        }

        /** Runs in the background, while no other thread uses the stream. */
        private @Nullable PreparedChunk prepareChunk(long chunkMinIndex) {
            ExportedChunk chunk = reader.exportChunk(partition, chunkMinIndex, chunkBytes);
            if (chunk == null) {
                return null;
            }
            boolean isRedundant = !chunk.frames().hasRemaining()
                    && (chunk.digest() == null || Objects.equals(chunk.digest(), confirmedDigest));
            return new PreparedChunk(
                    chunk,
                    isRedundant
                            ? null
                            : MoveCodec.encode(new MoveCommand.Chunk(
                                    move.id(),
                                    partition,
                                    chunkCount,
                                    chunk.sourceIndex(),
                                    chunk.digest(),
                                    chunk.frames())));
        }

        private void sendChunk(PreparedChunk chunk, int chunkRound, int reservedBytes) {
            int byteCount = chunk.exported.frames().remaining();
            Long digest = chunk.exported.digest();
            byte[] command = chunk.command;
            hasExpiringMemories |= chunk.exported.hasExpiringMemory();
            nextSendNanos += maxBytesPerSecond == 0 ? 0 : computeSendNanos(byteCount - reservedBytes);
            if (command == null) {
                finishChunk(digest != null, chunkRound);
                return;
            }
            steps.sendCommand(move.target(), () -> command, status -> {
                if (status != MoveStatus.OK && status != MoveStatus.DUPLICATE) {
                    onFailure.accept(status);
                    return;
                }
                chunkCount++;
                copiedBytes += byteCount;
                confirmedDigest = status == MoveStatus.OK ? digest : null;
                finishChunk(confirmedDigest != null, chunkRound);
            });
        }

        private void finishChunk(boolean isComplete, int chunkRound) {
            isBusy = false;
            if (!isComplete || chunkRound != round) {
                startChunk(/* isThrottled= */ !isComplete);
                return;
            }
            boolean wasFinished = finishedRound == round;
            finishedRound = round;
            if (!wasFinished && streams.stream().allMatch(stream -> stream.finishedRound == round)) {
                onRoundEnd.run();
            } else if (minIndex == 0) {
                steps.scheduleTask(IDLE_RETRY_COUNT * context.limits().retryNanos(), () -> {
                    if (round == chunkRound) {
                        startChunk(/* isThrottled= */ false);
                    }
                });
            }
        }
    }
}
