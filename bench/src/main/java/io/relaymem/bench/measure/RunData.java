package io.relaymem.bench.measure;

import io.relaymem.bench.spi.BackgroundResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything measured in one run.
 *
 * @param usageSamples one sample at the start and one at the end of each second
 */
public record RunData(
        Measurements measurements,
        List<ResourceUsage> usageSamples,
        @Nullable RoundTripSummary roundTrip,
        List<AppliedEvent> events,
        List<BackgroundResult> backgroundResults,
        @Nullable Long epochBefore,
        @Nullable Long epochAfter) {
    /** An action, with the times at which it started and returned. */
    public record AppliedEvent(String description, double startSeconds, double endSeconds) {}
}
