package io.relaymem.engine.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.api.filter.Comparison;
import io.relaymem.api.filter.Condition;
import io.relaymem.api.filter.Filter;
import io.relaymem.api.filter.TimeRange;
import io.relaymem.engine.store.MemoryRecord;
import io.relaymem.engine.store.Namespace;
import io.relaymem.engine.store.Tags;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Tests records against the {@link Filter} of one request. */
final class RecordFilter {
    /** Metadata has up to 16 KiB, so a scan reads at most 1 MiB of it between two checks of its deadline. */
    private static final int MAX_METADATA_READS_PER_STEP = 64;

    /** A filter with more comparisons than this takes as long as one that reads metadata. */
    private static final int MAX_QUICK_COMPARISON_COUNT = 32;

    private static final double NANOS_PER_RECORD = 30;
    private static final double NANOS_PER_COMPARISON = 5;
    private static final double NANOS_PER_LOGICAL_BYTE = 0.5;

    private static final Comparator<Condition> BY_SUBJECT = Comparator.comparing(Condition::subject);

    private final MetadataValues metadata = new MetadataValues();
    private final LongPredicate predicate;
    private final int comparisonCount;

    RecordFilter(Filter filter) {
        predicate = compileFilter(filter);
        comparisonCount = countComparisons(filter);
    }

    /** Returns null if {@code filter} is null, so that a recall without one allocates nothing. */
    static @Nullable RecordFilter compile(@Nullable Filter filter) {
        return filter == null ? null : new RecordFilter(filter);
    }

    /** Returns how many records one step may test, given that {@code unfilteredLimit} applies to a quick filter. */
    static int limitStepSize(@Nullable RecordFilter filter, int unfilteredLimit) {
        return filter == null || !filter.isSlow()
                ? unfilteredLimit
                : Math.min(unfilteredLimit, Math.ceilDiv(MAX_METADATA_READS_PER_STEP, filter.getCostFactor()));
    }

    /** Returns a rough upper estimate of the time to test every record of {@code namespace}. */
    static double estimateNanos(long namespace, @Nullable Filter filter) {
        if (filter == null) {
            return 0;
        }
        int metadataConditionCount = sumOverFilters(filter, RecordFilter::countMetadataConditions);
        return (NANOS_PER_RECORD + NANOS_PER_COMPARISON * countComparisons(filter))
                        * Namespace.getMemoryCount(namespace)
                + NANOS_PER_LOGICAL_BYTE
                        * Namespace.getLogicalBytes(namespace)
                        * Math.ceilDiv(metadataConditionCount, MAX_QUICK_COMPARISON_COUNT);
    }

    /** Returns whether a test can take so long that it must not run under a lock. */
    boolean isSlow() {
        return metadata.hasPaths() || comparisonCount > MAX_QUICK_COMPARISON_COUNT;
    }

    /** Returns how many times as long as with an ordinary filter a test can take. */
    int getCostFactor() {
        return 1 + comparisonCount / MAX_QUICK_COMPARISON_COUNT;
    }

    boolean matchesRecord(long record) {
        metadata.setRecord(record);
        return predicate.test(record);
    }

    private static int countComparisons(Filter filter) {
        return sumOverFilters(
                filter,
                part -> 1
                        + part.allTags().size()
                        + part.anyTags().size()
                        + part.excludedTags().size()
                        + part.conditions().size());
    }

    private static int countMetadataConditions(Filter filter) {
        int count = 0;
        for (Condition condition : filter.conditions()) {
            count += condition.subject() == Condition.Subject.METADATA ? 1 : 0;
        }
        return count;
    }

    private static int sumOverFilters(Filter filter, ToIntFunction<Filter> counter) {
        int sum = counter.applyAsInt(filter);
        for (List<Filter> nestedFilters : List.of(filter.allOf(), filter.anyOf())) {
            for (Filter nested : nestedFilters) {
                sum += sumOverFilters(nested, counter);
            }
        }
        return filter.negated() == null ? sum : sum + sumOverFilters(filter.negated(), counter);
    }

    /** The quicker tests come first. */
    private LongPredicate compileFilter(Filter filter) {
        List<LongPredicate> tests = new ArrayList<>();
        addRangeTest(filter.createdAt(), MemoryRecord::getCreatedAtMs, tests);
        addRangeTest(filter.updatedAt(), MemoryRecord::getUpdatedAtMs, tests);
        if (!filter.allTags().isEmpty()) {
            tests.add(record -> Tags.containsAll(record, filter.allTags()));
        }
        if (!filter.anyTags().isEmpty()) {
            tests.add(record -> Tags.containsAny(record, filter.anyTags()));
        }
        if (!filter.excludedTags().isEmpty()) {
            tests.add(record -> !Tags.containsAny(record, filter.excludedTags()));
        }
        List<Condition> conditions = new ArrayList<>(filter.conditions());
        conditions.sort(BY_SUBJECT);
        for (Condition condition : conditions) {
            tests.add(compileCondition(condition));
        }
        for (Filter nested : filter.allOf()) {
            tests.add(compileFilter(nested));
        }
        if (!filter.anyOf().isEmpty()) {
            tests.add(combineTests(
                    filter.anyOf().stream().map(this::compileFilter).toList(), true));
        }
        if (filter.negated() != null) {
            tests.add(compileFilter(filter.negated()).negate());
        }
        return combineTests(tests, false);
    }

    /** Returns the disjunction of {@code tests} if {@code decisiveResult} is true, and otherwise their conjunction. */
    private static LongPredicate combineTests(List<LongPredicate> tests, boolean decisiveResult) {
        if (tests.size() == 1) {
            return tests.getFirst();
        }
        LongPredicate[] array = tests.toArray(LongPredicate[]::new);
        return record -> {
            for (LongPredicate test : array) {
                if (test.test(record) == decisiveResult) {
                    return decisiveResult;
                }
            }
            return !decisiveResult;
        };
    }

    private static void addRangeTest(TimeRange range, LongUnaryOperator timeGetter, List<LongPredicate> tests) {
        if (!range.equals(TimeRange.ALL)) {
            tests.add(record -> range.containsTime(timeGetter.applyAsLong(record)));
        }
    }

    private LongPredicate compileCondition(Condition condition) {
        return switch (condition.subject()) {
            case ID -> compileIdCondition(condition);
            case CREATED_AT -> compileTimeCondition(condition, MemoryRecord::getCreatedAtMs);
            case UPDATED_AT -> compileTimeCondition(condition, MemoryRecord::getUpdatedAtMs);
            case METADATA -> new MetadataPredicate(condition, metadata);
        };
    }

    private static LongPredicate compileIdCondition(Condition condition) {
        Comparison comparison = condition.comparison();
        byte[][] ids = condition.operands().stream()
                .map(operand -> operand.text().getBytes(UTF_8))
                .sorted(Arrays::compareUnsigned)
                .toArray(byte[][]::new);
        if (comparison.isRange()) {
            return record -> comparison.acceptsOrder(Arrays.compareUnsigned(MemoryRecord.copyId(record), ids[0]));
        }
        return record -> (Arrays.binarySearch(ids, MemoryRecord.copyId(record), Arrays::compareUnsigned) >= 0)
                != comparison.isNegation();
    }

    /** The filter's time ranges hold all conditions other than {@code ne}, {@code in} and {@code nin}. */
    private static LongPredicate compileTimeCondition(Condition condition, LongUnaryOperator timeGetter) {
        long[] timesMs = condition.operands().stream()
                .mapToLong(operand -> Long.parseLong(operand.text()))
                .sorted()
                .toArray();
        return record -> (Arrays.binarySearch(timesMs, timeGetter.applyAsLong(record)) >= 0)
                != condition.comparison().isNegation();
    }
}
