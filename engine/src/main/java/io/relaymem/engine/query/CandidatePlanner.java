package io.relaymem.engine.query;

import static io.relaymem.engine.offheap.NativeMemory.NULL;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import io.relaymem.api.filter.Comparison;
import io.relaymem.api.filter.Condition;
import io.relaymem.api.filter.Filter;
import io.relaymem.api.filter.Operand;
import io.relaymem.engine.store.FieldPostings;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.Namespace;
import io.relaymem.engine.store.Postings;
import io.relaymem.engine.store.Tags;
import io.relaymem.engine.store.TermTables;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a small superset of a filter's matches through the id table and the {@link Postings}. Of the conditions that must
 * all hold it uses the most selective, and of alternatives their union. The caller is the writer or holds the shard's lock.
 */
final class CandidatePlanner {
    /** Collecting this many records holds the lock for 0.3 to 1 ms. */
    private static final int MAX_CANDIDATE_COUNT = 65_536;

    /** The name of a metadata field is a slash and its key. */
    private static final String TAGS_FIELD = "tags";

    private final MemoryStore memories;
    private final long namespace;
    private final Hasher64 hasher;
    private final @Nullable Union union;

    /** The fields whose postings would have been read, by name. */
    private final Map<String, Supplier<Postings.TermReader>> missingFields = new LinkedHashMap<>();

    /** The records of some posting lists, and some more. */
    private record Union(LongArrayList lists, LongArrayList records) {
        Union() {
            this(new LongArrayList(), new LongArrayList());
        }

        long countRecords() {
            return records.size()
                    + lists.longStream().map(TermTables::getRecordCount).sum();
        }
    }

    CandidatePlanner(MemoryStore memories, long namespace, List<byte[]> tags, Filter filter) {
        this.memories = memories;
        this.namespace = namespace;
        hasher = memories.getPostings().getTermHasher();
        union = selectSmaller(planAllTags(tags), planFilter(filter));
    }

    /** Returns the distinct candidates in no order, or null if there may be more than {@code maxCount}. */
    @Nullable
    LongArrayList collectCandidates(long maxCount) {
        if (union == null || union.countRecords() > Math.min(maxCount, MAX_CANDIDATE_COUNT)) {
            return null;
        }
        int count = (int) union.countRecords();
        boolean mayRepeat = union.lists.size() + union.records.size() > 1;
        LongCollection records = mayRepeat ? new LongOpenHashSet(count) : new LongArrayList(count);
        records.addAll(union.records);
        union.lists.forEach((long list) -> TermTables.visitRecords(list, records::add));
        return new LongArrayList(records);
    }

    /** Has the missing postings built for later requests. It follows a long scan's failed {@link #collectCandidates}. */
    void requestMissingPostings() {
        missingFields.forEach((name, reader) -> memories.requestPostings(namespace, name, reader.get()));
    }

    static boolean isLarge(long namespace) {
        return Namespace.getMemoryCount(namespace) >= Postings.MIN_MEMORY_COUNT;
    }

    private static @Nullable Union selectSmaller(@Nullable Union first, @Nullable Union second) {
        return first == null || (second != null && second.countRecords() < first.countRecords()) ? second : first;
    }

    /** Like the other methods that plan, returns null if the indexes do not bound the matches. */
    private @Nullable Union planFilter(Filter filter) {
        List<@Nullable Union> unions = new ArrayList<>();
        unions.add(planAllTags(filter.allTags()));
        unions.add(filter.anyTags().isEmpty() ? null : planAnyTag(filter.anyTags()));
        filter.conditions().forEach(condition -> unions.add(planCondition(condition)));
        filter.allOf().forEach(nested -> unions.add(planFilter(nested)));
        unions.add(filter.anyOf().isEmpty() ? null : planAlternatives(filter.anyOf()));
        Union smallest = null;
        for (Union candidate : unions) {
            smallest = selectSmaller(smallest, candidate);
        }
        return smallest;
    }

    private @Nullable Union planAlternatives(List<Filter> alternatives) {
        Union combined = new Union();
        boolean isBounded = true;
        // The loop does not stop early, so that all missing fields are requested at once.
        for (Filter alternative : alternatives) {
            Union part = planFilter(alternative);
            if (part == null) {
                isBounded = false;
            } else {
                combined.lists.addAll(part.lists);
                combined.records.addAll(part.records);
            }
        }
        return isBounded ? combined : null;
    }

    private @Nullable Union planAllTags(List<byte[]> tags) {
        Union smallest = null;
        for (byte[] tag : tags) {
            smallest = selectSmaller(smallest, planAnyTag(List.of(tag)));
        }
        return smallest;
    }

    private @Nullable Union planAnyTag(List<byte[]> tags) {
        // The postings keep the reader, which therefore must not refer to this planner.
        Hasher64 termHasher = hasher;
        return planTerms(
                TAGS_FIELD,
                () -> (record, terms) -> Tags.collectHashes(record, termHasher, terms),
                tags.stream().mapToLong(hasher::hashBytesToLong));
    }

    private @Nullable Union planCondition(Condition condition) {
        Comparison comparison = condition.comparison();
        if (comparison != Comparison.EQUAL && comparison != Comparison.IN && comparison != Comparison.CONTAINS) {
            return null;
        }
        return switch (condition.subject()) {
            case ID -> planIds(condition.operands());
            case METADATA ->
                planTerms(
                        "/" + condition.key(),
                        () -> new MetadataTerms(condition.parsePath(), hasher),
                        condition.operands().stream().mapToLong(operand -> MetadataTerms.hashOperand(operand, hasher)));
            case CREATED_AT, UPDATED_AT -> null;
        };
    }

    private Union planIds(List<Operand> ids) {
        Union found = new Union();
        for (Operand id : ids) {
            long record = memories.findRecord(namespace, id.text().getBytes(UTF_8));
            if (record != NULL) {
                found.records.add(record);
            }
        }
        return found;
    }

    private @Nullable Union planTerms(String fieldName, Supplier<Postings.TermReader> reader, LongStream terms) {
        int minMemoryCount =
                fieldName.equals(TAGS_FIELD) ? Postings.MIN_MEMORY_COUNT : Postings.MIN_METADATA_MEMORY_COUNT;
        if (Namespace.getMemoryCount(namespace) < minMemoryCount) {
            return null;
        }
        FieldPostings field = memories.getPostings().findField(namespace, fieldName);
        if (field == null) {
            missingFields.put(fieldName, reader);
        }
        if (field == null || !field.isComplete()) {
            return null;
        }
        Union found = new Union();
        LongStream.concat(terms, LongStream.of(FieldPostings.OVERFLOW_TERM))
                .map(field::findList)
                .filter(list -> list != NULL)
                .forEach(found.lists::add);
        return found;
    }
}
