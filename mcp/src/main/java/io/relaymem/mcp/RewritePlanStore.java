package io.relaymem.mcp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import io.relaymem.api.HashSlots;
import io.relaymem.api.Limits;
import io.relaymem.client.Change;
import io.relaymem.client.Memory;
import io.relaymem.client.Query;
import io.relaymem.client.Recall;
import io.relaymem.cluster.support.JsonFiles;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * Keeps the plan of a namespace's unfinished rewrite for the next run, on any machine, in a state namespace. A plan is
 * split into chunks with a common id prefix. A header that names this prefix is written last, so a save is atomic.
 * The header also has the last chunk's version. A restore keeps it. An import changes it, and invalidates the plan's indexes.
 */
final class RewritePlanStore {
    private static final String NAMESPACE_SUFFIX = "~relaymem-reindex";
    private static final String PLAN_TAG = "plan";
    private static final String HEADER_ID = "header";
    private static final int PAGE_SIZE = 16;

    private final RequestRetrier requests;
    private final String stateNamespace;
    private final RewriteLock lock;

    RewritePlanStore(RequestRetrier requests, String namespace) {
        this.requests = requests;
        stateNamespace = deriveStateNamespace(namespace);
        lock = new RewriteLock(requests, stateNamespace);
    }

    /**
     * Returns a name that starts with {@code namespace}, as far as that fits, so that the same token prefix permits it. A
     * number in it gives it the same hash slot, and so the same cluster of a fleet.
     */
    static String deriveStateNamespace(String namespace) {
        String prefix = namespace;
        String hash = "~" + Hashing.farmHashFingerprint64().hashString(namespace, UTF_8);
        for (int length = namespace.length(); encodeName(prefix, 0).length > Limits.MAX_NAME_BYTES; ) {
            length = namespace.offsetByCodePoints(length, -1);
            prefix = namespace.substring(0, length) + hash;
        }
        int slot = HashSlots.computeSlot(namespace.getBytes(UTF_8));
        int number = 0;
        while (HashSlots.computeSlot(encodeName(prefix, number)) != slot) {
            number++;
        }
        return new String(encodeName(prefix, number), UTF_8);
    }

    private static byte[] encodeName(String prefix, int number) {
        return (prefix + "~" + HexFormat.of().toHexDigits(number) + NAMESPACE_SUFFIX).getBytes(UTF_8);
    }

    /** The methods below {@link #isEmpty} require this lock. */
    RewriteLock getLock() {
        return lock;
    }

    boolean isEmpty() {
        return readMemoriesById().isEmpty();
    }

    RewritePlan readPlan() {
        Map<String, Memory> memoriesById = readMemoriesById();
        lock.writeFenced(); // Another run may have replaced the plan between two pages.
        Memory header = memoriesById.get(HEADER_ID);
        if (header == null) {
            return RewritePlan.NONE;
        }
        String prefix = header.text().substring(0, header.text().lastIndexOf('/') + 1);
        List<Memory> chunks = memoriesById.values().stream()
                .filter(chunk -> chunk.id().startsWith(prefix))
                .toList();
        return chunks.isEmpty()
                        || !header.text().equals(prefix + chunks.getLast().version())
                ? RewritePlan.NONE
                : decodePlan(chunks.stream().map(Memory::text).collect(Collectors.joining()));
    }

    void savePlan(RewritePlan plan) {
        List<String> obsoleteIds = new ArrayList<>(readMemoriesById().keySet());
        obsoleteIds.remove(HEADER_ID);
        String prefix = "chunk/" + UUID.randomUUID() + "/";
        List<String> chunks = Splitter.fixedLength(Limits.MAX_TEXT_BYTES).splitToList(encodePlan(plan));
        long lastChunkVersion = 0;
        for (int i = 0; i < chunks.size(); i++) {
            Change chunk = Change.remember(prefix + "%08x".formatted(i), chunks.get(i));
            lastChunkVersion = lock.writeFenced(chunk.withTags(PLAN_TAG)).index();
        }
        lock.writeFenced(Change.remember(HEADER_ID, prefix + lastChunkVersion).withTags(PLAN_TAG));
        obsoleteIds.forEach(id -> lock.writeFenced(Change.forget(id)));
    }

    /** Precedes each write of the plan, so that at most one of them has a version above {@link #readCheckpointIndex}. */
    void saveCheckpoint() {
        lock.writeFenced(Change.update(HEADER_ID));
    }

    /** Returns the header's version, or 0 if no plan is stored. */
    long readCheckpointIndex() {
        Memory header = readMemoriesById().get(HEADER_ID);
        return header == null ? 0 : header.version();
    }

    void deletePlan() {
        lock.writeFenced(Change.forget(HEADER_ID));
        readMemoriesById().keySet().forEach(id -> lock.writeFenced(Change.forget(id)));
    }

    /** Returns the header and all chunks, sorted by id. */
    private Map<String, Memory> readMemoriesById() {
        Map<String, Memory> memoriesById = new TreeMap<>();
        String cursor = null;
        do {
            Query query = Query.list()
                    .withTags(PLAN_TAG)
                    .withLimit(PAGE_SIZE)
                    .withDuplicatesAllowed()
                    .withCursor(cursor);
            Recall page = requests.runWithRetries(() -> requests.client().recall(stateNamespace, query));
            page.memories().forEach(stored -> memoriesById.put(stored.id(), stored));
            cursor = page.cursor();
        } while (cursor != null);
        return memoriesById;
    }

    private static String encodePlan(RewritePlan plan) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (GZIPOutputStream output = new GZIPOutputStream(bytes)) {
            JsonFiles.MAPPER.writeValue(output, plan);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Base64.getEncoder().encodeToString(bytes.toByteArray());
    }

    private RewritePlan decodePlan(String text) {
        try (GZIPInputStream input =
                new GZIPInputStream(new ByteArrayInputStream(Base64.getDecoder().decode(text)))) {
            return JsonFiles.MAPPER.readValue(input, RewritePlan.class);
        } catch (IOException | IllegalArgumentException e) {
            throw new IllegalStateException(
                    "the list order in namespace " + stateNamespace + " is invalid; forget all its memories: " + e, e);
        }
    }
}
