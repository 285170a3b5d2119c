package io.relaymem.config;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Value checks of the configuration records. Each failure names the JSON key. */
final class ConfigChecks {
    private static final Pattern HOST = Pattern.compile("[A-Za-z0-9._:-]{1,255}");

    private ConfigChecks() {}

    static void requireRange(String key, long value, long minimum, long maximum) {
        if (value < minimum || value > maximum) {
            throw new ConfigException("%s must be from %d to %d, got %d".formatted(key, minimum, maximum, value));
        }
    }

    static void requirePort(String key, int port) {
        requireRange(key, port, 1, 65_535);
    }

    static void requireHost(String key, @Nullable String host) {
        if (host == null || !HOST.matcher(host).matches()) {
            throw new ConfigException("%s must be a host name or an IP address, got \"%s\"".formatted(key, host));
        }
    }

    static void requireConsecutiveNodeIds(List<Integer> ids) {
        for (int index = 0; index < ids.size(); index++) {
            if (ids.get(index) != index + 1) {
                throw new ConfigException(
                        "nodes[%d].id must be %d, got %d".formatted(index, index + 1, ids.get(index)));
            }
        }
    }

    static void requireValue(String key, @Nullable Object value) {
        if (value == null || value.toString().isBlank()) {
            throw new ConfigException(key + " is required");
        }
    }
}
