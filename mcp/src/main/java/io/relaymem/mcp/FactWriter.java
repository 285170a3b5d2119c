package io.relaymem.mcp;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.Limits;
import io.relaymem.api.RequestException;
import io.relaymem.client.Change;
import io.relaymem.client.Memory;
import io.relaymem.client.MemoryFilter;
import io.relaymem.client.Query;
import io.relaymem.mcp.embedding.UnsupportedTextException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One call of {@code remember}. A repeat of a stored text adds to that memory, with conditional writes. */
final class FactWriter {
    private static final int MAX_SCANNED_COUNT = 5_000;

    private static final Duration CONFLICT_TIMEOUT = Duration.ofSeconds(20);

    /** The arguments of the call. */
    record Fact(
            @Nullable String id,
            String text,
            List<String> tags,
            @Nullable ObjectNode metadata,
            @Nullable Duration ttl) {}

    record Result(String id, long version, List<String> warnings) {}

    private final SemanticMemory memory;
    private final Fact fact;
    private final List<String> embeddingWarnings = new ArrayList<>();
    private Optional<float[]> embedding = Optional.empty();

    FactWriter(SemanticMemory memory, Fact fact) {
        this.memory = memory;
        this.fact = fact;
    }

    Result storeFact() {
        try {
            embedding = Optional.of(memory.embedder().embedText(fact.text()));
        } catch (UnsupportedTextException e) {
            embeddingWarnings.add("Stored, but a recall finds it only by its words: " + e.getMessage() + ".");
        }
        return retryOnConflict(this::writeFact);
    }

    private Result writeFact() {
        String textId = UUID.nameUUIDFromBytes(fact.text().getBytes(StandardCharsets.UTF_8))
                .toString();
        String id = Objects.requireNonNullElse(fact.id(), textId);
        Optional<Memory> stored = memory.getMemory(id);
        // The memory with the default id may have been edited to state another fact.
        for (int suffix = 2; fact.id() == null && stored.isPresent() && !isRepeatOf(stored.get()); suffix++) {
            id = textId + "-" + suffix;
            stored = memory.getMemory(id);
        }
        if (stored.isPresent() && isRepeatOf(stored.get())) {
            return mergeFact(stored.get());
        }
        Optional<Memory> repeated = fact.id() == null ? findRepeatUnderAnotherId() : Optional.empty();
        if (repeated.isPresent()) {
            return mergeFact(repeated.get());
        }
        Change change = addTagsAndVector(Change.remember(id, fact.text()), fact.tags(), embedding)
                .ifVersion(stored.map(Memory::version).orElse(0L));
        change = fact.metadata() == null
                ? change
                : change.withMetadata(fact.metadata().toString());
        change = fact.ttl() == null ? change : change.withTtl(fact.ttl());
        return new Result(id, memory.applyChange(change).index(), embeddingWarnings);
    }

    /** An equal text has the closest vector, or else none of this model, or that of the text which another client replaced. */
    private Optional<Memory> findRepeatUnderAnotherId() {
        String modelTag = memory.tags().getModelTag();
        List<Memory> repeats = new ArrayList<>();
        Consumer<Memory> collector = candidate -> {
            if (repeats.isEmpty() && isRepeatOf(candidate)) {
                repeats.add(candidate);
            }
        };
        embedding.ifPresent(vector -> memory.runQuery(Query.search(vector).withTags(modelTag))
                .memories()
                .forEach(collector));
        Query untagged = Query.list().withFilter(new MemoryFilter().withoutTags(modelTag));
        for (Query list : List.of(untagged, Query.list().withTags(modelTag))) {
            if (repeats.isEmpty()) {
                memory.visitMemories(list, MAX_SCANNED_COUNT, collector);
            }
        }
        return repeats.stream().findFirst();
    }

    private Result mergeFact(Memory stored) {
        List<String> warnings = new ArrayList<>(embeddingWarnings);
        Optional<float[]> vector = embedding.flatMap(computed -> memory.selectVector(stored, computed));
        if (embedding.isPresent() && vector.isEmpty()) {
            warnings.add("It keeps an application's vector, so a recall finds it only by its words.");
        }
        if (stored.expiresAt() == null && fact.ttl() != null) {
            warnings.add("This fact was permanent already, and ttl_seconds does not make it expire.");
        }
        List<String> tags = Stream.concat(stored.tags().stream(), fact.tags().stream())
                .distinct()
                .toList();
        Change change = addTagsAndVector(createRewrite(stored), tags, vector).ifVersion(stored.version());
        if (fact.metadata() != null) {
            change = change.withMetadata(
                    MetadataMerger.mergeMetadata(stored.metadata(), fact.metadata(), warnings::add));
        }
        Result merged = new Result(stored.id(), memory.applyChange(change).index(), warnings);
        Duration ttl = fact.ttl();
        return ttl == null || stored.expiresAt() == null ? merged : retryOnConflict(() -> extendExpiry(merged, ttl));
    }

    /** Keeps every field, except that a fact without a TTL is permanent. An update cannot remove an expiry. */
    private Change createRewrite(Memory stored) {
        if (stored.expiresAt() == null || fact.ttl() != null) {
            return Change.update(stored.id());
        }
        Change change = Change.remember(stored.id(), stored.text());
        change = stored.vector() == null ? change : change.withVector(stored.vector());
        return stored.metadata() == null ? change : change.withMetadata(stored.metadata());
    }

    /** The time of the merging write is on the clock of the expiry; this machine's clock may differ from it. */
    private Result extendExpiry(Result merged, Duration ttl) {
        Memory stored = memory.getMemory(merged.id()).orElse(null);
        if (stored == null) {
            return writeFact();
        }
        if (!isRepeatOf(stored)
                || stored.expiresAt() == null
                || stored.expiresAt()
                        .isAfter(Objects.requireNonNull(stored.updatedAt()).plus(ttl))) {
            return merged;
        }
        Change change = Change.update(stored.id()).withTtl(ttl).ifVersion(stored.version());
        return new Result(stored.id(), memory.applyChange(change).index(), merged.warnings());
    }

    private Change addTagsAndVector(Change change, List<String> tags, Optional<float[]> vector) {
        if (vector.isEmpty() || EmbeddingTags.removeReservedTags(tags).size() >= Limits.MAX_TAG_COUNT) {
            return change.withTags(tags.toArray(String[]::new));
        }
        return change.withVector(vector.get())
                .withTags(memory.tags()
                        .addReservedTags(tags, fact.text(), vector.get())
                        .toArray(String[]::new));
    }

    private boolean isRepeatOf(Memory stored) {
        return stored.text().equals(fact.text());
    }

    private static Result retryOnConflict(Supplier<Result> attempt) {
        long deadlineNanos = System.nanoTime() + CONFLICT_TIMEOUT.toNanos();
        do {
            try {
                return attempt.get();
            } catch (RequestException e) {
                if (!SemanticMemory.isConflict(e)) {
                    throw e;
                }
            }
        } while (System.nanoTime() - deadlineNanos < 0);
        throw new RequestException(ErrorCode.OVERLOADED, "other clients keep changing this memory; repeat the call");
    }
}
