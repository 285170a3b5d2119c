package io.relaymem.cli.option;

import io.relaymem.config.SettingsChange;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** At least one of the settings that can change while a cluster serves. */
public final class SettingsOptions {
    @Option(
            names = "--max-memory",
            paramLabel = "SIZE",
            converter = ByteSizeConverter.class,
            description = "The limit on each node's stored memories.")
    private @Nullable Long maxMemoryBytes;

    @Option(
            names = "--fingerprint-retention",
            paramLabel = "DURATION",
            converter = RetentionConverter.class,
            description =
                    "How long a request id other than a UUIDv7 is recognized, such as 30d, or unlimited. A later retry applies again.")
    private @Nullable Long fingerprintRetentionMs;

    @Option(
            names = "--max-fingerprints",
            paramLabel = "COUNT",
            description =
                    "The limit on the known request ids other than UUIDv7. Each takes 10 bytes of every node's disk.")
    private @Nullable Long maxFingerprints;

    @Option(
            names = "--vector-type",
            paramLabel = "TYPE",
            description = "How later writes store their vectors: float32, float16 or int8.")
    private @Nullable String vectorType;

    /** Parses {@code unlimited}, or a number of minutes, hours or days, into milliseconds. */
    static final class RetentionConverter implements ITypeConverter<Long> {
        private static final Pattern DURATION = Pattern.compile("([1-9]\\d{0,8})([mhd])");

        @Override
        public Long convert(String value) {
            if (value.equals("unlimited")) {
                return SettingsChange.UNLIMITED_RETENTION;
            }
            Matcher matcher = DURATION.matcher(value);
            if (!matcher.matches()) {
                throw new TypeConversionException(
                        "expected unlimited or a duration such as 90m, 12h or 30d, got '" + value + "'");
            }
            TimeUnit unit = switch (matcher.group(2)) {
                case "m" -> TimeUnit.MINUTES;
                case "h" -> TimeUnit.HOURS;
                default -> TimeUnit.DAYS;
            };
            return unit.toMillis(Long.parseLong(matcher.group(1)));
        }
    }

    public SettingsChange createChange() {
        return new SettingsChange(maxMemoryBytes, fingerprintRetentionMs, vectorType, maxFingerprints);
    }
}
