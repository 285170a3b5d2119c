package io.relaymem.bench.noisy;

import io.relaymem.bench.check.Violations.Kind;
import io.relaymem.client.Change;
import io.relaymem.client.Count;
import io.relaymem.client.Query;
import java.util.BitSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Counts by the last key of 15 KB of metadata, while single writes change which memories match. */
final class FilteredCounts implements Activity {
    private static final int BATCH_SIZE = 100;
    private static final Query QUERY = Query.list().withFilter("{\"metadata\":{\"selected\":{\"gte\":1}}}");
    private static final String METADATA_PREFIX = IntStream.range(1_000, 2_000)
            .mapToObj(key -> "\"key" + key + "\":" + key)
            .collect(Collectors.joining(",", "{", ",\"selected\":"));

    private final NoisyRequests requests;
    private final String namespace;
    private final int memoryCount;
    private final SplittableRandom random;
    private final BitSet selected = new BitSet();
    private long lastWriteIndex;

    FilteredCounts(NoisyRequests requests, String namespace, int memoryCount, long seed) {
        this.requests = requests;
        this.namespace = namespace;
        this.memoryCount = memoryCount;
        random = new SplittableRandom(seed);
    }

    @Override
    public void loadMemories() {
        selected.set(0, memoryCount / 2);
        requests.writeBatches(namespace, memoryCount, BATCH_SIZE, this::createChange);
    }

    @Override
    public void runIteration() {
        NavigableMap<Long, Integer> expectedCountByIndex =
                new TreeMap<>(Map.of(lastWriteIndex, selected.cardinality()));
        CompletableFuture<Count> answer = CompletableFuture.supplyAsync(
                () -> requests.countMemories(namespace, QUERY), Thread::startVirtualThread);
        do {
            int memory = random.nextInt(memoryCount);
            selected.flip(memory);
            lastWriteIndex = requests.writeBatch(namespace, memory, memory + 1, this::createChange);
            expectedCountByIndex.put(lastWriteIndex, selected.cardinality());
        } while (!answer.isDone());

        Count count = answer.join();
        String subject = namespace + ": the count at index " + count.index();
        Map.Entry<Long, Integer> expected = expectedCountByIndex.floorEntry(count.index());
        if (expected == null) {
            requests.violations.addViolation(
                    Kind.STALE, subject + " is below the acknowledged index " + expectedCountByIndex.firstKey());
        } else {
            requests.checkEqual(Kind.INEXACT, subject, expected.getValue(), count.count());
        }
    }

    @Override
    public void checkFinalState() {
        requests.checkEqual(
                Kind.INEXACT,
                namespace + ": the final count",
                selected.cardinality(),
                requests.countMemories(namespace, QUERY).count());
    }

    private Change createChange(int memory) {
        return Change.remember("m" + memory, "text")
                .withMetadata(METADATA_PREFIX + (selected.get(memory) ? "1}" : "0}"));
    }
}
