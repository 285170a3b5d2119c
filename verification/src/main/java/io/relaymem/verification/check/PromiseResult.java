package io.relaymem.verification.check;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** The verdict on one promise, the evidence counted, and the first few violations. */
public record PromiseResult(
        Promise promise, Verdict verdict, Map<String, Long> evidence, long violationCount, List<String> violations) {
    public String formatEvidence() {
        return evidence.entrySet().stream()
                .map(entry -> String.format(Locale.ROOT, "%,d %s", entry.getValue(), entry.getKey()))
                .collect(Collectors.joining("; "));
    }
}
