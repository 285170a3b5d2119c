package io.relaymem.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.EventLoop;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.Operation;
import io.relaymem.api.Operation.Remember;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.Request;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.WriteResult;
import io.relaymem.bench.spi.Completion;
import io.relaymem.bench.spi.Driver;
import io.relaymem.bench.spi.DriverOptions;
import io.relaymem.bench.spi.ReplicaComparison;
import io.relaymem.bench.spi.Target;
import io.relaymem.bench.workload.Action;
import io.relaymem.client.core.RecallReply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A correct store in the test's process, into which one defect can be planted. */
final class InMemoryTarget implements Target {
    /** A deviation from correct behaviour. */
    enum Defect {
        NONE,
        CHANGED_TEXT,
        CHANGED_ID,
        DROPPED_TAGS,
        WRONG_VERSION,
        IGNORED_TAG_FILTER,
        EXCEEDED_LIMIT,
        OLD_INDEX,
        LOST_INSERT,
        LOST_REPLACEMENT,
        LOST_FORGET,
        APPLIED_REFUSAL,
        WRONG_COUNT,
        SHARED_INDEX,
        LIST_OMISSION,
        LIST_ORDER,
        SEARCH_OMISSION,
        SEARCH_DUPLICATE,
        WRONG_SCORE,
        DIFFERENT_REPLICAS,
        EARLY_EXPIRY,
        LATE_EXPIRY,
        /** Only gets see an expiry, for its first 0.5 s. */
        REVIVED_MEMORY,
        /** Only lists see an expiry, for its first 0.5 s. */
        EXPIRED_IN_LISTS_ONLY,
        /** Not a wrong answer: some writes are applied and then reported as unknown. */
        UNKNOWN_OUTCOME
    }

    /** A stored memory, with its score in a search. */
    private record Entry(Remember memory, long version, double score, long expiryNanos) {}

    private static final long HIDDEN_MS = 500;

    private final Defect defect;
    private final boolean indexed;
    private final Map<String, Map<String, Entry>> namespaces = new HashMap<>();
    private final Map<String, WriteResult> resultsByRequestId = new HashMap<>();
    private final List<Action> appliedActions = new ArrayList<>();
    private long lastIndex;
    private long expiryCount;

    InMemoryTarget(Defect defect, boolean indexed) {
        this.defect = defect;
        this.indexed = indexed;
    }

    synchronized List<Action> getAppliedActions() {
        return appliedActions;
    }

    @Override
    public Driver openDriver(EventLoop loop, DriverOptions driverOptions) {
        return new Driver() {
            @Override
            public void submit(Request request, Completion completion) {
                // A random delay lets later writes overtake an answer, as on a real network.
                var _ = loop.schedule(
                        executeRequest(request, completion),
                        ThreadLocalRandom.current().nextInt(2_000),
                        TimeUnit.MICROSECONDS);
            }

            @Override
            public void close() {}
        };
    }

    private synchronized Runnable executeRequest(Request request, Completion completion) {
        Map<String, Entry> memories =
                namespaces.computeIfAbsent(new String(request.namespace(), US_ASCII), _ -> new TreeMap<>());
        long nowNanos = System.nanoTime();
        if (memories.values().removeIf(entry -> entry.expiryNanos() <= nowNanos)) {
            lastIndex++;
            expiryCount++;
        }
        if (request instanceof WriteRequest write) {
            return executeWrite(write, memories, completion);
        }
        RecallReply reply = new RecallReply();
        reply.reset(reportIndex(defect == Defect.OLD_INDEX ? 1 : lastIndex));
        selectEntries((RecallRequest) request, memories).forEach(entry -> addEntry(reply, entry));
        return () -> completion.onRecalled(reply);
    }

    private long reportIndex(long index) {
        return indexed ? index : Completion.NO_INDEX;
    }

    private Runnable executeWrite(WriteRequest write, Map<String, Entry> memories, Completion completion) {
        String requestId = new String(write.requestId(), US_ASCII);
        boolean isReplacement = write.operations().getFirst() instanceof Remember remember
                && memories.containsKey(new String(remember.id(), US_ASCII));
        boolean fails = !resultsByRequestId.containsKey(requestId) && isReplacement && lastIndex % 4 == 0;
        WriteResult result = resultsByRequestId.computeIfAbsent(
                requestId, _ -> applyOperation(write.operations().getFirst(), memories));
        if (fails && (defect == Defect.APPLIED_REFUSAL || defect == Defect.UNKNOWN_OUTCOME)) {
            return () -> completion.onFailed(
                    defect == Defect.APPLIED_REFUSAL ? ErrorCode.NO_LEADER : ErrorCode.OUTCOME_UNKNOWN, "planted");
        }
        return () ->
                completion.onWritten(reportIndex(result.index()), defect == Defect.WRONG_COUNT ? 0 : result.count());
    }

    private WriteResult applyOperation(Operation operation, Map<String, Entry> memories) {
        boolean fifthWrite = resultsByRequestId.size() == 4;
        lastIndex += defect == Defect.SHARED_INDEX && fifthWrite ? 0 : 1;
        if (operation instanceof Remember remember) {
            String id = new String(remember.id(), US_ASCII);
            if (defect != (memories.containsKey(id) ? Defect.LOST_REPLACEMENT : Defect.LOST_INSERT)) {
                memories.put(id, new Entry(remember, lastIndex, Double.NaN, computeExpiryNanos(remember)));
            }
        } else if (operation instanceof Operation.Forget forget && defect != Defect.LOST_FORGET) {
            Entry removed = memories.remove(new String(forget.id(), US_ASCII));
            return new WriteResult(1, lastIndex, removed == null && expiryCount > 0 ? 0 : 1);
        }
        return new WriteResult(1, lastIndex, 1);
    }

    private long computeExpiryNanos(Remember remember) {
        long errorMs = switch (defect) {
            case EARLY_EXPIRY -> -1_200;
            case LATE_EXPIRY -> 1_200;
            case REVIVED_MEMORY, EXPIRED_IN_LISTS_ONLY -> HIDDEN_MS;
            default -> 0;
        };
        return remember.ttlMs() == Operation.NO_TTL
                ? Long.MAX_VALUE
                : System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(remember.ttlMs() + errorMs);
    }

    private boolean isHidden(Entry entry, Defect hidingDefect) {
        return defect == hidingDefect
                && entry.expiryNanos() < System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(HIDDEN_MS);
    }

    private Stream<Entry> selectEntries(RecallRequest recall, Map<String, Entry> memories) {
        return switch (recall) {
            case RecallRequest.Get get ->
                Stream.ofNullable(memories.get(new String(get.id(), US_ASCII)))
                        .filter(entry -> !isHidden(entry, Defect.REVIVED_MEMORY));
            case RecallRequest.ListByTags list -> listEntries(list, memories);
            case RecallRequest.Search search -> searchEntries(search, memories);
            default -> throw new IllegalArgumentException("the generator sends only get, list and search");
        };
    }

    private Stream<Entry> listEntries(RecallRequest.ListByTags list, Map<String, Entry> memories) {
        List<Entry> page = memories.values().stream()
                .filter(entry -> hasTags(entry, list.tags()) && !isHidden(entry, Defect.EXPIRED_IN_LISTS_ONLY))
                .sorted(Comparator.comparingLong(Entry::version).reversed())
                .skip(defect == Defect.LIST_OMISSION ? 1 : 0)
                .limit(list.limit() + (defect == Defect.EXCEEDED_LIMIT ? 1L : 0L))
                .toList();
        return (defect == Defect.LIST_ORDER ? page.reversed() : page).stream();
    }

    private boolean hasTags(Entry entry, List<byte[]> tags) {
        return defect == Defect.IGNORED_TAG_FILTER
                || tags.stream()
                        .allMatch(required ->
                                entry.memory().tags().stream().anyMatch(tag -> Arrays.equals(tag, required)));
    }

    private Stream<Entry> searchEntries(RecallRequest.Search search, Map<String, Entry> memories) {
        return memories.values().stream()
                .filter(entry -> hasTags(entry, search.tags()))
                .map(entry -> new Entry(
                        entry.memory(),
                        entry.version(),
                        computeCosine(entry.memory().vector(), search.vector()),
                        entry.expiryNanos()))
                .sorted(Comparator.comparingDouble(Entry::score).reversed())
                .flatMap(entry -> defect == Defect.SEARCH_DUPLICATE ? Stream.of(entry, entry) : Stream.of(entry))
                .skip(defect == Defect.SEARCH_OMISSION ? 1 : 0)
                .limit(search.k());
    }

    private static double computeCosine(float[] first, float[] second) {
        return computeDotProduct(first, second)
                / Math.sqrt(computeDotProduct(first, first) * computeDotProduct(second, second));
    }

    private static double computeDotProduct(float[] first, float[] second) {
        return IntStream.range(0, first.length)
                .mapToDouble(i -> (double) first[i] * second[i])
                .sum();
    }

    private void addEntry(RecallReply reply, Entry entry) {
        Remember memory = entry.memory();
        reply.addMemory(
                defect == Defect.CHANGED_ID ? replaceLastByte(memory.id()) : memory.id(),
                reportIndex(entry.version() - (defect == Defect.WRONG_VERSION ? 1 : 0)),
                defect == Defect.CHANGED_TEXT ? replaceLastByte(memory.text()) : memory.text(),
                defect == Defect.DROPPED_TAGS ? memory.tags().subList(0, 1) : memory.tags(),
                entry.score() + (defect == Defect.WRONG_SCORE ? 3e-5 : 0));
    }

    private static byte[] replaceLastByte(byte[] original) {
        byte[] changed = original.clone();
        changed[changed.length - 1] = '#';
        return changed;
    }

    @Override
    public String getName() {
        return "in-memory";
    }

    @Override
    public List<Long> getProcessIds() {
        return List.of(ProcessHandle.current().pid());
    }

    @Override
    public synchronized String applyAction(Action action) {
        appliedActions.add(action);
        return action.name();
    }

    @Override
    public ReplicaComparison compareReplicas() {
        return defect == Defect.DIFFERENT_REPLICAS ? ReplicaComparison.DIFFERENT : ReplicaComparison.EQUAL;
    }

    @Override
    public void close() {}
}
