package io.relaymem.cli.data;

import io.relaymem.api.Limits;
import io.relaymem.api.parse.TimeChecks;
import io.relaymem.client.Change;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code relaymem remember}. */
@SuppressWarnings("NullAway.Init")
@Command(name = "remember", description = "Inserts or replaces a memory.")
public final class RememberCommand extends WriteCommand {
    @Parameters(index = "1", paramLabel = "ID", description = "The memory's id.")
    private String id;

    @Parameters(index = "2", paramLabel = "TEXT", description = "The memory's text.")
    private String text;

    @Option(names = "--tag", paramLabel = "TAG", description = "A tag; repeat the option for several.")
    private String[] tags = {};

    @Option(names = "--metadata", paramLabel = "JSON", description = "A JSON object.")
    private @Nullable String metadata;

    @Option(
            names = "--vector",
            paramLabel = "NUMBERS",
            converter = VectorArgument.Converter.class,
            description = "The vector, separated by commas.")
    private @Nullable VectorArgument vector;

    @Option(names = "--ttl-ms", paramLabel = "MILLISECONDS", description = "The time until the memory expires.")
    private @Nullable Long ttlMs;

    @Option(
            names = "--created-at-ms",
            paramLabel = "TIME",
            description = "The creation time, in milliseconds since 1970.")
    private @Nullable Long createdAtMs;

    @Option(
            names = "--updated-at-ms",
            paramLabel = "TIME",
            description = "The update time, in milliseconds since 1970.")
    private @Nullable Long updatedAtMs;

    @Option(
            names = "--expires-at-ms",
            paramLabel = "TIME",
            description = "The expiry time, in milliseconds since 1970.")
    private @Nullable Long expiresAtMs;

    @Override
    Change createChange() {
        Change change = Change.remember(id, text).withTags(tags);
        change = metadata == null ? change : change.withMetadata(metadata);
        change = vector == null ? change : change.withVector(vector.components());
        change = createdAtMs == null ? change : change.withCreatedAt(toInstant("created_at_ms", createdAtMs, 0));
        change = updatedAtMs == null ? change : change.withUpdatedAt(toInstant("updated_at_ms", updatedAtMs, 0));
        change = expiresAtMs == null
                ? change
                : change.withExpiresAt(toInstant("expires_at_ms", expiresAtMs, Limits.MIN_EXPIRY_TIME_MS));
        return ttlMs == null ? change : change.withTtl(Duration.ofMillis(ttlMs));
    }

    private static Instant toInstant(String field, long timeMs, long minTimeMs) {
        return Instant.ofEpochMilli(TimeChecks.checkStoredTime(field, timeMs, minTimeMs));
    }
}
