package io.relaymem.server.status;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.api.parse.RequestKind;
import io.relaymem.consensus.view.ClockStatus;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.consensus.view.ReplicaProgress;
import io.relaymem.engine.EngineStatistics;
import io.relaymem.server.health.HealthMonitor;
import io.relaymem.server.health.Impairment;
import io.relaymem.server.request.ClientBudget;
import io.relaymem.server.request.RequestCounters;
import io.relaymem.server.security.CredentialStatus;
import io.relaymem.server.security.TokenStatus;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Renders the Prometheus metrics. They are built from one {@link NodeReport} per scrape instead of from registered
 * gauges, so that all values of the view belong to one version.
 */
public final class NodeMetrics {
    public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

    private static final String PREFIX = "relaymem_";

    private final List<RequestCounters> loopCounters;
    private final ClientBudget budget;
    private final EventCounters events;
    private final HealthMonitor health;

    public NodeMetrics(
            List<RequestCounters> loopCounters, ClientBudget budget, EventCounters events, HealthMonitor health) {
        this.loopCounters = loopCounters;
        this.budget = budget;
        this.events = events;
        this.health = health;
    }

    public String renderMetrics(NodeReport report) {
        List<MetricSnapshot> metrics = new ArrayList<>();
        metrics.addAll(createViewMetrics(report.view()));
        metrics.addAll(createProgressMetrics(report.progress()));
        metrics.addAll(createFaultMetrics(report));
        metrics.addAll(createClockMetrics(report.progress().clock()));
        metrics.addAll(createMemoryMetrics(report.engine()));
        metrics.addAll(createConfigurationMetrics(report));
        metrics.addAll(createCredentialMetrics(report.credentials()));
        metrics.addAll(createRequestMetrics());
        metrics.addAll(createEventMetrics());
        metrics.addAll(createHealthMetrics());
        return PrometheusTextFormatWriter.create().toDebugString(new MetricSnapshots(metrics));
    }

    private static List<MetricSnapshot> createViewMetrics(ClusterView view) {
        return List.of(
                createGauge("view_version", "Version of the cluster view", view.version()),
                createGauge("cluster_version", "The cluster version that this node has applied", view.clusterVersion()),
                GaugeSnapshot.builder()
                        .name(PREFIX + "build")
                        .help("1 for the version and commit of this node's program")
                        .dataPoint(GaugeDataPointSnapshot.builder()
                                .labels(Labels.of("build", BuildInfo.getBuild()))
                                .value(1)
                                .build())
                        .build(),
                createStateGauge("phase", "1 for the current migration phase", view.phase()),
                createStateGauge("owner", "1 for the layer that owns writes", view.owner()),
                createGauge("epoch", "Epoch of the write authority", view.epoch()),
                createGauge("leader", "Node id of the write authority, or 0", view.leader()),
                createGauge("accepts_writes", "1 if this node accepts writes", view.acceptsWrites() ? 1 : 0),
                createGauge("serves_recalls", "1 if this node serves recalls", view.servesRecalls() ? 1 : 0));
    }

    private static List<MetricSnapshot> createProgressMetrics(ReplicaProgress progress) {

        long reachableCount = progress.peers().stream()
                .filter(ReplicaProgress.Peer::reachable)
                .count();
        return List.of(
                createGauge("commit_index", "Highest index known to be committed", progress.commitIndex()),
                createGauge("applied_index", "Highest applied index", progress.appliedIndex()),
                createGauge("lag_entries", "Committed entries not applied here", progress.lagEntries()),
                createGauge("snapshot_index", "Index of the latest snapshot", progress.snapshotIndex()),
                createGauge("log_bytes", "Size of the log in memory", progress.logBytes()),
                createGauge("reachable_peers", "Peers with a recent report", reachableCount));
    }

    private static List<MetricSnapshot> createFaultMetrics(NodeReport report) {
        ClusterView.Layers layers = report.view().layers();
        ReplicaProgress progress = report.progress();
        return List.of(
                createGauge(
                        "nodes",
                        "Nodes of the cluster",
                        report.progress().membership().listMembers().size()),
                createStateGauge(
                        "disk_status",
                        "1 for the lower disk status of the two layers",
                        DiskStatus.min(layers.legacyStatus(), layers.raftStatus())),
                createGauge(
                        "digests_differ",
                        "1 if the latest digest check found a difference",
                        progress.digestDifferenceIndex() == 0 ? 0 : 1),
                createCounter("pauses", "Times that the replica did not run for longer than a view is valid", (double)
                        progress.pauseCount()));
    }

    private static List<MetricSnapshot> createClockMetrics(ClockStatus clock) {
        return List.of(
                createGauge(
                        "clock_offset_seconds",
                        "This node's wall clock minus the cluster time",
                        (double) clock.offsetMs() / 1e3),
                createGauge(
                        "cluster_clock_offset_seconds",
                        "The median wall clock minus the cluster time",
                        (double) clock.clusterOffsetMs() / 1e3));
    }

    private static List<MetricSnapshot> createMemoryMetrics(EngineStatistics engine) {
        return List.of(
                createGauge("memories", "Stored memories", engine.memoryCount()),
                createGauge("namespaces", "Namespaces with memories", engine.namespaceCount()),
                createGauge(
                        "memory_logical_bytes",
                        "Bytes of memories that count against max-memory",
                        engine.logicalBytes()),
                createGauge("memory_max_bytes", "The max-memory setting", engine.maxMemoryBytes()),
                createGauge("memory_off_heap_bytes", "Native memory of the engine", engine.offHeapBytes()),
                createGauge("request_ids", "Entries in the request id table", engine.requestIdCount()),
                createGauge("request_id_bytes", "Size of the request id table", engine.requestIdBytes()),
                createGauge(
                        "request_id_fingerprints", "Known request ids other than UUIDv7", engine.fingerprintCount()),
                createGauge(
                        "request_id_max_fingerprints", "The max-fingerprints setting", engine.maxFingerprintCount()),
                createGauge(
                        "request_id_fingerprint_bytes",
                        "Bytes of request ids other than UUIDv7 that count against max-memory",
                        engine.fingerprintBytes()));
    }

    private static List<MetricSnapshot> createConfigurationMetrics(NodeReport report) {
        TokenStatus tokens = report.tokens();
        return List.of(
                createGauge(
                        "tokens_file_invalid",
                        "1 if tokens_file cannot be read or parsed",
                        tokens.fileInvalid() ? 1 : 0),
                createGauge(
                        "tokens_file_outdated",
                        "1 if tokens_file lists a revoked token",
                        tokens.fileOutdated() ? 1 : 0),
                createGauge("revoked_tokens", "Revocations that this node knows", tokens.revokedCount()),
                createGauge(
                        "config_differs",
                        "1 if the node's file differs from a setting in force",
                        report.hasDifferentConfiguredMaxMemory() ? 1 : 0));
    }

    private List<MetricSnapshot> createRequestMetrics() {
        HistogramSnapshot.Builder durations = HistogramSnapshot.builder()
                .name(PREFIX + "request_duration_seconds")
                .help("Time from parsing an admitted request to its reply");
        Map<String, Long> requestCounts = new HashMap<>();
        Map<String, Long> successCounts = new HashMap<>();
        for (RequestKind kind : RequestKind.values()) {
            HistogramDataPointSnapshot histogram = createDurationHistogram(kind);
            durations.dataPoint(histogram);
            requestCounts.put(kind.getLabel(), histogram.getCount());
            successCounts.put(kind.getLabel(), sumCounters(counters -> counters.getSuccessCount(kind)));
        }
        Map<String, Long> errorCounts = Arrays.stream(ErrorCode.values())
                .collect(Collectors.toMap(
                        ErrorCode::name, code -> sumCounters(counters -> counters.getErrorCount(code))));
        return List.of(
                durations.build(),
                createCounters("requests", "Admitted data requests that were answered", "operation", requestCounts),
                createCounters(
                        "successful_requests", "Those that got neither an error nor MOVED", "operation", successCounts),
                createCounters("errors", "Error replies", "code", errorCounts),
                createCounter("redirects", "MOVED replies", (double) sumCounters(RequestCounters::getRedirectCount)),
                createGauge("client_connections", "Open client connections", budget.getConnectionCount()),
                createGauge(
                        "client_buffer_bytes", "Incomplete requests and unsent replies", budget.getBufferedBytes()));
    }

    private List<MetricSnapshot> createHealthMetrics() {
        return List.of(
                createSetGauge(
                        "impairment",
                        "1 for each fault that makes this node a bad leader",
                        Impairment.class,
                        health.getImpairments()),
                createCounter("resignations", "Transfers that this node started because it was impaired", (double)
                        health.getResignationCount()));
    }

    private List<MetricSnapshot> createEventMetrics() {
        return List.of(
                createCounters(
                        "replica_events",
                        "Elections, snapshots and other transitions",
                        "event",
                        events.copyEventCounts()),
                createCounter("wal_syncs", "WAL batches written and fsynced", (double) events.getSyncCount()),
                createCounter("wal_sync_seconds", "Time spent on WAL batches", (double) events.getSyncNanos() / 1e9));
    }

    private HistogramDataPointSnapshot createDurationHistogram(RequestKind kind) {
        double[] upperBounds = new double[RequestCounters.BUCKET_COUNT];
        long[] counts = new long[RequestCounters.BUCKET_COUNT];
        Arrays.setAll(upperBounds, RequestCounters::getUpperBoundSeconds);
        Arrays.setAll(counts, bucket -> sumCounters(counters -> counters.getRequestCount(kind, bucket)));
        return HistogramDataPointSnapshot.builder()
                .labels(Labels.of("operation", kind.getLabel()))
                .classicHistogramBuckets(ClassicHistogramBuckets.of(upperBounds, counts))
                .sum((double) sumCounters(counters -> counters.getTotalNanos(kind)) / 1e9)
                .build();
    }

    private long sumCounters(ToLongFunction<RequestCounters> getter) {
        return loopCounters.stream().mapToLong(getter).sum();
    }

    private static List<MetricSnapshot> createCredentialMetrics(CredentialStatus credentials) {
        Instant expiry = credentials.certificateExpiry();
        return List.of(
                createGauge(
                        "certificate_expiry_timestamp_seconds",
                        "When the certificate in use or an issuer expires; +Inf without TLS",
                        expiry == null ? Double.POSITIVE_INFINITY : (double) expiry.getEpochSecond()),
                createGauge(
                        "credential_files_invalid",
                        "1 if changed TLS files or a changed secret_file cannot be loaded",
                        credentials.filesInvalid() ? 1 : 0));
    }

    private static MetricSnapshot createGauge(String name, String help, long value) {
        return createGauge(name, help, (double) value);
    }

    private static MetricSnapshot createGauge(String name, String help, double value) {
        return GaugeSnapshot.builder()
                .name(PREFIX + name)
                .help(help)
                .dataPoint(GaugeDataPointSnapshot.builder().value(value).build())
                .build();
    }

    private static <E extends Enum<E>> MetricSnapshot createStateGauge(String name, String help, E current) {
        return createSetGauge(name, help, current.getDeclaringClass(), Set.of(current));
    }

    private static <E extends Enum<E>> MetricSnapshot createSetGauge(
            String name, String help, Class<E> type, Set<E> current) {
        GaugeSnapshot.Builder gauge =
                GaugeSnapshot.builder().name(PREFIX + name).help(help);
        for (E state : type.getEnumConstants()) {
            gauge.dataPoint(GaugeDataPointSnapshot.builder()
                    .labels(Labels.of(name, StatusJson.formatName(state)))
                    .value(current.contains(state) ? 1 : 0)
                    .build());
        }
        return gauge.build();
    }

    private static MetricSnapshot createCounter(String name, String help, double value) {
        return CounterSnapshot.builder()
                .name(PREFIX + name)
                .help(help)
                .dataPoint(CounterDataPointSnapshot.builder().value(value).build())
                .build();
    }

    private static MetricSnapshot createCounters(String name, String help, String label, Map<String, Long> counts) {
        CounterSnapshot.Builder counter =
                CounterSnapshot.builder().name(PREFIX + name).help(help);
        counts.forEach((labelValue, count) -> counter.dataPoint(CounterDataPointSnapshot.builder()
                .labels(Labels.of(label, labelValue))
                .value(count.doubleValue())
                .build()));
        return counter.build();
    }
}
