package io.relaymem.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.Futures;
import io.relaymem.api.HashSlots;
import io.relaymem.api.Request;
import io.relaymem.api.RequestException;
import io.relaymem.client.core.ClusterLayout;
import io.relaymem.client.core.ClusterLayout.SlotRange;
import io.relaymem.client.core.LayoutRefresher;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads from all clusters so that each slot is covered exactly once, even if slots move meanwhile.
 *
 * @param sender sends a request to the owner of a slot
 */
record FleetReader(
        LayoutRefresher refresher,
        Duration timeout,
        BiFunction<Request, Integer, CompletableFuture<ClusterResult>> sender) {
    /** The slots whose namespaces after {@code cursor} have yet to be listed. */
    private record Remainder(BitSet slots, @Nullable String cursor) {}

    /** Returns the result of each cluster. */
    <T> CompletableFuture<List<T>> queryAllClusters(Request request, Class<T> resultType) {
        return queryUntilCovered(request, resultType, System.nanoTime() + timeout.toNanos());
    }

    private <T> CompletableFuture<List<T>> queryUntilCovered(Request request, Class<T> resultType, long deadlineNanos) {
        List<ClusterLayout> clusters = refresher.getClusters();
        List<CompletableFuture<ClusterResult>> futures = clusters.stream()
                .map(cluster -> sender.apply(request, cluster.slots().getFirst().first()))
                .toList();
        return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
                .thenCompose(_ -> {
                    List<ClusterResult> answers =
                            futures.stream().map(CompletableFuture::join).toList();
                    InetSocketAddress source = findSourceOfChange(clusters, answers);
                    return source == null
                            ? CompletableFuture.completedFuture(answers.stream()
                                    .map(answer -> resultType.cast(answer.result()))
                                    .toList())
                            : refreshLayout(source, deadlineNanos)
                                    .thenCompose(_ -> queryUntilCovered(request, resultType, deadlineNanos));
                });
    }

    /** Returns null if the answers cover each slot once, and otherwise preferably a node whose slots differ from the layout. */
    private static @Nullable InetSocketAddress findSourceOfChange(
            List<ClusterLayout> clusters, List<ClusterResult> answers) {
        List<InetSocketAddress> sources = IntStream.range(0, answers.size())
                .filter(index -> !answers.get(index)
                        .getCoveredSlots(clusters.get(index))
                        .equals(SlotRange.toBitSet(clusters.get(index).slots())))
                .mapToObj(index -> answers.get(index).source())
                .toList();
        BitSet covered = new BitSet();
        int coveredCount = 0;
        for (int index = 0; index < answers.size(); index++) {
            BitSet slots = answers.get(index).getCoveredSlots(clusters.get(index));
            covered.or(slots);
            coveredCount += slots.cardinality();
        }
        if (coveredCount == HashSlots.SLOT_COUNT && covered.cardinality() == coveredCount) {
            return null;
        }
        List<InetSocketAddress> candidates =
                sources.isEmpty() ? answers.stream().map(ClusterResult::source).toList() : sources;
        return candidates.get(ThreadLocalRandom.current().nextInt(candidates.size()));
    }

    private CompletableFuture<?> refreshLayout(InetSocketAddress source, long deadlineNanos) {
        if (System.nanoTime() - deadlineNanos > 0) {
            throw new RequestException(
                    ErrorCode.REPLICA_BEHIND,
                    "the clusters did not serve each hash slot once within the timeout of " + timeout.toMillis()
                            + " ms");
        }
        return refresher.refreshFrom(source);
    }

    /** Lists one cluster after another, and blocks. A slot that has moved continues at its cursor on the new owner. */
    void forEachNamespace(Function<@Nullable String, Request> requestByCursor, Consumer<String> action) {
        BitSet allSlots = new BitSet();
        allSlots.set(0, HashSlots.SLOT_COUNT);
        ArrayDeque<Remainder> remainders = new ArrayDeque<>(List.of(new Remainder(allSlots, null)));
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (Remainder remainder = remainders.poll(); remainder != null; remainder = remainders.poll()) {
            int firstSlot = remainder.slots().nextSetBit(0);
            ClusterLayout cluster = ClusterLayout.findOwner(refresher.getClusters(), firstSlot);
            ClusterResult answer =
                    Futures.waitForResult(sender.apply(requestByCursor.apply(remainder.cursor()), firstSlot));
            BitSet covered = answer.getCoveredSlots(cluster);
            covered.and(remainder.slots());
            remainder.slots().andNot(covered);
            if (!remainder.slots().isEmpty()) {
                remainders.addFirst(remainder);
            }
            if (covered.isEmpty()) {
                Futures.waitForResult(refreshLayout(answer.source(), deadlineNanos));
                continue;
            }
            NamespacePage page = (NamespacePage) answer.result();
            page.names().stream()
                    .filter(name -> covered.get(HashSlots.computeSlot(name.getBytes(UTF_8))))
                    .forEach(action);
            if (page.cursor() != null) {
                remainders.addFirst(new Remainder(covered, page.cursor()));
            }
            deadlineNanos = System.nanoTime() + timeout.toNanos();
        }
    }
}
