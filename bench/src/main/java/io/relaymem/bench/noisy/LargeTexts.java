package io.relaymem.bench.noisy;

import io.relaymem.bench.check.Violations.Kind;
import io.relaymem.client.Change;
import io.relaymem.client.Memory;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** A namespace of up to 1,000 texts, which is either rewritten in 4 MB batches or listed whole. */
final class LargeTexts implements Activity {
    private static final int BATCH_BYTES = 4_000_000;
    private static final int TEXT_PATTERN_BYTES = 20;

    /** What an iteration does. */
    enum Mode {
        REWRITE(4_000),
        LIST(60_000);

        private final int textBytes;

        Mode(int textBytes) {
            this.textBytes = textBytes;
        }
    }

    private final NoisyRequests requests;
    private final String namespace;
    private final Mode mode;
    private final long[] versions;
    private int revision;

    LargeTexts(NoisyRequests requests, String namespace, int memoryCount, Mode mode) {
        this.requests = requests;
        this.namespace = namespace;
        this.mode = mode;
        versions = new long[memoryCount];
    }

    @Override
    public void loadMemories() {
        revision++;
        int batchSize = BATCH_BYTES / mode.textBytes;
        for (int fromIndex = 0; fromIndex < versions.length; fromIndex += batchSize) {
            int toIndex = Math.min(versions.length, fromIndex + batchSize);
            long version = requests.writeBatch(
                    namespace, fromIndex, toIndex, memory -> Change.remember(formatId(memory), createText(memory)));
            Arrays.fill(versions, fromIndex, toIndex, version);
        }
    }

    @Override
    public void runIteration() {
        switch (mode) {
            case REWRITE -> loadMemories();
            case LIST -> checkFinalState();
        }
    }

    @Override
    public void checkFinalState() {
        List<Memory> answer = requests.listMemories(namespace).memories();
        requests.checkEqual(Kind.INEXACT, namespace + ": the length of the list", versions.length, answer.size());
        // The newest first, and within one batch by id.
        List<Integer> expectedOrder = IntStream.range(0, versions.length)
                .boxed()
                .sorted(Comparator.comparingLong(memory -> -versions[memory]))
                .toList();
        for (int position = 0; position < Math.min(versions.length, answer.size()); position++) {
            int expected = expectedOrder.get(position);
            Memory actual = answer.get(position);
            if (!actual.id().equals(formatId(expected))
                    || actual.version() != versions[expected]
                    || !actual.text().equals(createText(expected))) {
                requests.violations.addViolation(
                        Kind.CONTENT,
                        "%s: position %d of the list differs from %s at version %d"
                                .formatted(namespace, position, formatId(expected), versions[expected]));
            }
        }
    }

    private static String formatId(int memory) {
        return "m%03x".formatted(memory);
    }

    private String createText(int memory) {
        return "%09x %09x ".formatted(memory, revision).repeat(mode.textBytes / TEXT_PATTERN_BYTES);
    }
}
