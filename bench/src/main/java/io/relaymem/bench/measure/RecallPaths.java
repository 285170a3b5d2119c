package io.relaymem.bench.measure;

import java.util.Locale;

/** How many successful recalls the Java client confirmed at once, confirmed after a repeat, and sent through the barrier. */
public record RecallPaths(long confirmed, long repeated, long barrier) {
    public String formatText() {
        return "Recalls: " + formatShare(confirmed) + " confirmed at once, " + formatShare(repeated) + " repeated, "
                + formatShare(barrier) + " through the barrier";
    }

    private String formatShare(long count) {
        return String.format(Locale.ROOT, "%,d (%.2f%%)", count, 100.0 * count / (confirmed + repeated + barrier));
    }
}
