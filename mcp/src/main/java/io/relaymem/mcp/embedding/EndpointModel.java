package io.relaymem.mcp.embedding;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The model of an endpoint. Its input length is unknown, and some servers truncate a longer text without an error. A text
 * counts as truncated if a suffix moves its unit vector hardly more than the endpoint's noise does. Splitting a text
 * that was read whole costs little, so the thresholds err on that side.
 */
final class EndpointModel implements TextModel {
    /** About 128 tokens, the shortest input length of common models. */
    private static final int MIN_TRUNCATED_BYTES = 384;

    private static final String PROBE_SUFFIX = " Volcanic eruptions never bother the accountant's purple submarine.";

    /** Covers noise that a repeated text does not reveal, because it depends on the input or the result is cached. */
    private static final double MIN_SUFFIX_DISTANCE = 0.02;

    private static final double NOISE_FACTOR = 3;

    private final EndpointClient client;
    private final Supplier<Double> noiseDistance = Suppliers.memoize(this::measureNoise);

    EndpointModel(EndpointClient client) {
        this.client = client;
    }

    /** The refusal of one long text also splits it. The refusal of several is an error, since any may be its cause. */
    @Override
    public List<Optional<float[]>> embedWholeTexts(List<String> texts) {
        try {
            return compareWithProbes(texts);
        } catch (InputRefusedException e) {
            if (texts.size() == 1 && mayBeTruncated(texts.getFirst())) {
                return List.of(Optional.empty());
            }
            throw e;
        }
    }

    private List<Optional<float[]>> compareWithProbes(List<String> texts) {
        List<float[]> vectors = client.fetchVectors(texts);
        List<String> probeTexts = texts.stream()
                .filter(EndpointModel::mayBeTruncated)
                .map(text -> text + PROBE_SUFFIX)
                .toList();
        Iterator<float[]> probes =
                (probeTexts.isEmpty() ? List.<float[]>of() : client.fetchVectors(probeTexts)).iterator();
        List<Optional<float[]>> results = new ArrayList<>();
        for (int i = 0; i < texts.size(); i++) {
            boolean isTruncated = mayBeTruncated(texts.get(i)) && isWithinNoise(vectors.get(i), probes.next());
            results.add(isTruncated ? Optional.empty() : Optional.of(vectors.get(i)));
        }
        return results;
    }

    private boolean isWithinNoise(float[] first, float[] second) {
        double distance = Vectors.computeUnitDistance(first, second);
        return distance < MIN_SUFFIX_DISTANCE || distance < NOISE_FACTOR * noiseDistance.get();
    }

    private double measureNoise() {
        List<String> texts = List.of(PROBE_SUFFIX.strip());
        return Vectors.computeUnitDistance(
                client.fetchVectors(texts).getFirst(),
                client.fetchVectors(texts).getFirst());
    }

    private static boolean mayBeTruncated(String text) {
        return text.getBytes(UTF_8).length >= MIN_TRUNCATED_BYTES;
    }
}
