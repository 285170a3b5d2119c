package io.relaymem.bench.data;

import static io.relaymem.api.RecallRequest.LINEARIZABLE;

import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.Request;
import io.relaymem.api.RequestIds;
import io.relaymem.api.WriteRequest;
import io.relaymem.bench.workload.Workload;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Draws the requests of one generator thread. */
public final class RequestFactory {
    /** Half of all keys are absent, so one get in 16 asks for an absent id and would show an undone forget. */
    private static final double ANY_KEY_GET_FRACTION = 0.125;

    /** The other gets take the next present key, because neighbouring states share a cache line. */
    private static final int GET_SCAN_LENGTH = 8;

    private static final int WRITE_KEY_DRAWS = 16;
    private static final int WRITE_NAMESPACE_DRAWS = 32;

    private final Workload workload;
    private final KeySpace keys;
    private final Contents contents;
    private final KeyStates states;
    private final ExpiryTimes expiryTimes;
    private final SplittableRandom random;
    private final KeyDraws draws;
    private final double recallWeight;

    public RequestFactory(Dataset dataset, SplittableRandom random) {
        workload = dataset.workload();
        keys = dataset.keys();
        contents = dataset.contents();
        states = dataset.states();
        expiryTimes = dataset.expiryTimes();
        this.random = random;
        recallWeight = workload.getWeight() + workload.listWeight() + workload.searchWeight();
        draws = new KeyDraws(dataset, random);
    }

    public boolean drawIsWrite() {
        return random.nextDouble() * (recallWeight + workload.writeWeight()) >= recallWeight;
    }

    /** Draws a write or a recall. Returns null for a write if nearly every key has one in flight. */
    public @Nullable GeneratedRequest drawRequest(boolean write) {
        if (write) {
            return drawWrite(random.nextDouble() < workload.replaceFraction());
        }
        double choice = random.nextDouble() * recallWeight;
        if (choice < workload.getWeight()) {
            int namespace = draws.drawNamespaceWithKey();
            return createGet(namespace, chooseGetKey(namespace, draws.getKey()));
        }
        int namespace = draws.drawNamespace();
        return choice < workload.getWeight() + workload.listWeight()
                ? createList(namespace, 1L << random.nextInt(workload.tagCount()))
                : createSearch(namespace, random.nextLong());
    }

    private int chooseGetKey(int namespace, int drawnKey) {
        int key = drawnKey;
        int scanLength = random.nextDouble() < ANY_KEY_GET_FRACTION ? 0 : GET_SCAN_LENGTH;
        int lastKey = Math.min(key + scanLength, keys.getFirstKey(namespace) + keys.getKeyCount(namespace) - 1);
        while (key < lastKey && !KeyStates.isPresent(states.getState(key))) {
            key++;
        }
        return key;
    }

    private @Nullable GeneratedRequest drawWrite(boolean replace) {
        for (int namespaceDraw = 0; namespaceDraw < WRITE_NAMESPACE_DRAWS; namespaceDraw++) {
            int namespace = draws.drawNamespaceWithKey();
            for (int keyDraw = 0; keyDraw < WRITE_KEY_DRAWS; keyDraw++) {
                int key = keyDraw == 0 ? draws.getKey() : draws.drawKey(namespace);
                boolean present = KeyStates.isPresent(states.getState(key));
                RequestKind kind = present ? (replace ? RequestKind.REPLACE : RequestKind.FORGET) : RequestKind.INSERT;
                // A namespace with nothing to replace gets an insert on the last draw.
                boolean suitable = present || !replace || keyDraw == WRITE_KEY_DRAWS - 1;
                GeneratedRequest write = suitable ? tryCreateWrite(kind, namespace, key) : null;
                if (write != null) {
                    return write;
                }
            }
        }
        return null;
    }

    /** Returns null if {@code key} has a write in flight, or if its presence does not suit {@code kind}. */
    public @Nullable GeneratedRequest tryCreateWrite(RequestKind kind, int namespace, int key) {
        long state = states.getState(key);
        if (KeyStates.isPresent(state) == (kind == RequestKind.INSERT)
                || !states.tryBeginWrite(key, state, kind != RequestKind.FORGET)) {
            return null;
        }
        byte[] id = keys.createId(namespace, key);
        long createdNanos = System.nanoTime();
        Operation operation = kind == RequestKind.FORGET
                ? new Operation.Forget(id, Operation.ANY_VERSION)
                : createRemember(id, key, KeyStates.getRevision(state) + 1, createdNanos);
        return new GeneratedRequest(
                new WriteRequest(keys.getName(namespace), RequestIds.generateIdBytes(), List.of(operation)),
                kind,
                namespace,
                key,
                states.getAcknowledgedIndex(namespace),
                createdNanos);
    }

    private Operation createRemember(byte[] id, int key, int revision, long createdNanos) {
        long ttlMs = contents.computeTtlMs(key, revision);
        if (ttlMs != Operation.NO_TTL) {
            expiryTimes.setEarliestNanos(key, revision, createdNanos + TimeUnit.MILLISECONDS.toNanos(ttlMs));
        }
        return new Operation.Remember(
                id,
                contents.createText(key, revision),
                contents.createTags(contents.computeTagMask(key, revision)),
                workload.dimension() == 0 ? null : contents.createMemoryVector(key, revision),
                null,
                ttlMs,
                Operation.ANY_VERSION);
    }

    public GeneratedRequest createGet(int namespace, int key) {
        Request get =
                new RecallRequest.Get(keys.getName(namespace), keys.createId(namespace, key), LINEARIZABLE, false);
        return wrapRecall(get, RequestKind.GET, namespace, key);
    }

    public GeneratedRequest createList(int namespace, long tagMask) {
        Request list = new RecallRequest.ListByTags(
                keys.getName(namespace), contents.createTags(tagMask), workload.listLimit(), null, LINEARIZABLE, false);
        return wrapRecall(list, RequestKind.LIST, namespace, tagMask);
    }

    public GeneratedRequest createSearch(int namespace, long vectorSeed) {
        Request search = new RecallRequest.Search(
                keys.getName(namespace),
                contents.createQuery(vectorSeed),
                contents.createVector(vectorSeed),
                workload.searchK(),
                contents.createTags(contents.computeSearchTagMask(vectorSeed)),
                /* filter= */ null,
                Double.NEGATIVE_INFINITY,
                LINEARIZABLE,
                false);
        return wrapRecall(search, RequestKind.SEARCH, namespace, vectorSeed);
    }

    private GeneratedRequest wrapRecall(Request request, RequestKind kind, int namespace, long argument) {
        return new GeneratedRequest(request, kind, namespace, argument, states.getAcknowledgedIndex(namespace), 0);
    }
}
