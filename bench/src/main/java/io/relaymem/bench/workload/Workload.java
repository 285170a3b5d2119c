package io.relaymem.bench.workload;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.relaymem.api.Limits;
import io.relaymem.bench.delay.NetworkModel;
import io.relaymem.bench.delay.RoundTripOption;
import io.relaymem.bench.delay.ZoneAddresses;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** The parameters of a benchmark. docs/internals/benchmarking.md describes each field, and {@code steady.json} holds the defaults. */
public record Workload(
        String name,
        String phase,
        int durationSeconds,
        int warmupSeconds,
        List<NamespaceGroup> namespaces,
        double zipfExponent,
        double writeWeight,
        double getWeight,
        double listWeight,
        double searchWeight,
        double replaceFraction,
        double ttlFraction,
        int minTtlMs,
        int maxTtlMs,
        int listLimit,
        int searchK,
        double taggedSearchFraction,
        double hybridSearchFraction,
        int minTextBytes,
        int maxTextBytes,
        int tagCount,
        int maxTagsPerMemory,
        int dimension,
        int vectorClusters,
        double vectorSpread,
        ClientType client,
        int plainClientCount,
        int javaClientCount,
        boolean tls,
        List<List<Double>> zoneRoundTripsMs,
        double nodePacketCostMicros,
        double clientPacketCostMicros,
        int connections,
        int pipelineDepth,
        boolean probes,
        int saturationConcurrency,
        int sendIntervalMicros,
        double exactCheckFraction,
        boolean expectOverload,
        double unjudgedPauseSeconds,
        double noisyUserScale,
        List<Burst> bursts,
        List<Event> events) {
    public static final int MAX_DURATION_SECONDS = 3_600;

    /** A text starts with its revision in this many hexadecimal digits. */
    public static final int TEXT_HEADER_BYTES = 6;

    private static final int MAX_MEMORY_COUNT = 100_000_000;
    private static final int MEMORY_OVERHEAD_BYTES = 64;
    private static final int TAG_BYTES = 8;
    private static final int NOISY_USER_BYTES = 400 << 20;
    private static final int MAX_PACKET_COST_MICROS = 10_000;
    private static final int MAX_WEIGHT = 1_000_000;
    private static final int MAX_TTL_MS = 86_400_000;

    /**
     * {@code count} namespaces of about {@code memories} memories, which together get {@code trafficWeight}.
     *
     * @param sizeSigma the standard deviation of the logarithm of the sizes, whose mean is {@code memories}
     */
    public record NamespaceGroup(int count, int memories, double trafficWeight, double sizeSigma) {
        public static final int MAX_NAMESPACE_SIZE = 5_000_000;

        public NamespaceGroup {
            requireRange("namespaces.size_sigma", sizeSigma, 0, 3);
            requireRange("namespaces.count", count, 1, 10_000_000);
            requireRange("namespaces.memories", memories, 1, MAX_NAMESPACE_SIZE);
            requireRange("namespaces.traffic_weight", trafficWeight, 1e-6, MAX_WEIGHT);
        }
    }

    /** An interval in which the offered rate is multiplied by {@code factor}. */
    public record Burst(double atSeconds, double durationSeconds, double factor) {
        public Burst {
            requireRange("bursts.at_seconds", atSeconds, 0, MAX_DURATION_SECONDS);
            requireRange("bursts.duration_seconds", durationSeconds, 1e-6, MAX_DURATION_SECONDS);
            requireRange("bursts.factor", factor, 0.01, 100);
        }
    }

    /** An action at a time after the start of the timed part. */
    public record Event(double atSeconds, Action action) {}

    public Workload {
        if (!List.of("legacy", "shadow", "raft").contains(phase)) {
            throw new IllegalArgumentException("phase must be legacy, shadow or raft, got " + phase);
        }
        requireRange("duration_seconds", durationSeconds, 1, MAX_DURATION_SECONDS);
        requireRange("warmup_seconds", warmupSeconds, 0, MAX_DURATION_SECONDS);
        requireRange("the number of memories in namespaces", (double) countMemories(namespaces), 1, MAX_MEMORY_COUNT);
        requireRange("zipf_exponent", zipfExponent, 0, 10);
        requireRange("write_weight", writeWeight, 0, MAX_WEIGHT);
        requireRange("get_weight", getWeight, 0, MAX_WEIGHT);
        requireRange("list_weight", listWeight, 0, MAX_WEIGHT);
        requireRange("search_weight", searchWeight, 0, MAX_WEIGHT);
        requireRange(
                "the sum of the request weights",
                writeWeight + getWeight + listWeight + searchWeight,
                1e-6,
                4 * MAX_WEIGHT);
        requireRange("replace_fraction", replaceFraction, 0, 1);
        requireRange("ttl_fraction", ttlFraction, 0, 1);
        requireRange("min_ttl_ms", minTtlMs, 1, MAX_TTL_MS);
        requireRange("max_ttl_ms", maxTtlMs, minTtlMs, MAX_TTL_MS);
        requireRange("tagged_search_fraction", taggedSearchFraction, 0, 1);
        // The checker cannot compute keyword scores without knowing which memories have expired.
        requireRange("hybrid_search_fraction", hybridSearchFraction, 0, ttlFraction > 0 ? 0 : 1);
        requireRange("list_limit", listLimit, 1, Limits.MAX_RESULT_COUNT);
        requireRange("search_k", searchK, 1, Limits.MAX_RESULT_COUNT);
        requireRange("min_text_bytes", minTextBytes, 2 * TEXT_HEADER_BYTES, Limits.MAX_TEXT_BYTES);
        requireRange("max_text_bytes", maxTextBytes, minTextBytes, Limits.MAX_TEXT_BYTES);
        requireRange("tag_count", tagCount, 1, Long.SIZE);
        requireRange("max_tags_per_memory", maxTagsPerMemory, 1, tagCount);
        requireRange("dimension", dimension, searchWeight > 0 ? 1 : 0, Limits.MAX_DIMENSION);
        requireRange("vector_clusters", vectorClusters, 1, 10_000);
        requireRange("vector_spread", vectorSpread, 0, 1_000);
        requireRange("plain_client_count", plainClientCount, 1, 10_000);
        requireRange("java_client_count", javaClientCount, 0, 10_000);
        validateZones(zoneRoundTripsMs);
        if (client == ClientType.API && !zoneRoundTripsMs.isEmpty()) {
            throw new IllegalArgumentException(
                    "client=api cannot bind to a zone's address, so zone_round_trips_ms must be empty");
        }
        int maxPacketCostMicros = zoneRoundTripsMs.isEmpty() ? 0 : MAX_PACKET_COST_MICROS;
        String condition = zoneRoundTripsMs.isEmpty() ? " without zone_round_trips_ms" : "";
        requireRange("node_packet_cost_micros" + condition, nodePacketCostMicros, 0, maxPacketCostMicros);
        requireRange("client_packet_cost_micros" + condition, clientPacketCostMicros, 0, maxPacketCostMicros);
        requireRange("unjudged_pause_seconds", unjudgedPauseSeconds, 0, MAX_DURATION_SECONDS);
        requireRange("noisy_user_scale", noisyUserScale, 0, 1);
        requireRange("connections", connections, 1, 50_000);
        requireRange("pipeline_depth", pipelineDepth, 1, 65_536);
        requireRange("saturation_concurrency", saturationConcurrency, 1, 16_384);
        requireRange("send_interval_micros", sendIntervalMicros, 1, 100_000);
        requireRange("exact_check_fraction", exactCheckFraction, 0.01, 1);
        bursts.forEach(burst -> requireRange("bursts.at_seconds", burst.atSeconds(), 0, durationSeconds));
        if (zoneRoundTripsMs.size() < 2
                && events.stream()
                        .map(Event::action)
                        .anyMatch(Set.of(Action.KILL_LEADER_ZONE, Action.KILL_FOLLOWER_ZONE)::contains)) {
            throw new IllegalArgumentException(
                    "kill_leader_zone and kill_follower_zone need two or more zones in zone_round_trips_ms");
        }
        events.forEach(event -> requireRange("events.at_seconds", event.atSeconds(), 0, durationSeconds));
    }

    private static void validateZones(List<List<Double>> roundTripsMs) {
        requireRange("the number of rows of zone_round_trips_ms", roundTripsMs.size(), 0, ZoneAddresses.MAX_ZONE_COUNT);
        for (List<Double> row : roundTripsMs) {
            if (row == null || row.size() != roundTripsMs.size() || row.stream().anyMatch(Objects::isNull)) {
                throw new IllegalArgumentException(
                        "zone_round_trips_ms must be a square matrix of numbers, got " + roundTripsMs);
            }
            row.forEach(ms -> requireRange("zone_round_trips_ms", ms, 0, RoundTripOption.MAX_ROUND_TRIP_MS));
        }
    }

    private static void requireRange(String field, double value, double min, double max) {
        if (!(value >= min && value <= max)) {
            throw new IllegalArgumentException("%s must be from %s to %s, got %s"
                    .formatted(field, formatNumber(min), formatNumber(max), formatNumber(value)));
        }
    }

    private static String formatNumber(double value) {
        return value == Math.rint(value) ? Long.toString((long) value) : Double.toString(value);
    }

    private static long countMemories(List<NamespaceGroup> groups) {
        return groups.stream()
                .mapToLong(group -> (long) group.count() * group.memories())
                .sum();
    }

    @JsonIgnore
    public int getZoneCount() {
        return zoneRoundTripsMs.size();
    }

    /** Requires at least one zone. */
    public NetworkModel createNetworkModel() {
        return new NetworkModel(
                zoneRoundTripsMs.stream()
                        .map(row ->
                                row.stream().map(ms -> convertMicros(ms * 1e3)).toList())
                        .toList(),
                convertMicros(nodePacketCostMicros),
                convertMicros(clientPacketCostMicros));
    }

    private static Duration convertMicros(double micros) {
        return Duration.ofNanos(Math.round(micros * 1e3));
    }

    /** Returns the approximate logical size of all memories. */
    public long estimateDataBytes() {
        int memoryBytes = (minTextBytes + maxTextBytes) / 2
                + dimension * Float.BYTES
                + maxTagsPerMemory * TAG_BYTES
                + MEMORY_OVERHEAD_BYTES;
        return countMemories(namespaces) * memoryBytes + (long) (noisyUserScale * NOISY_USER_BYTES);
    }
}
