package io.relaymem.verification.check;

import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.history.HistoryFormat;
import io.relaymem.verification.history.HistoryRecord;
import io.relaymem.verification.model.ClusterHistory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Checks a history file against every promise. The first pass collects what spans namespaces and partitions the
 * attempts by namespace; the second checks one partition at a time, so a history may be far larger than the heap.
 */
public final class HistoryChecker {
    private static final int PARSE_BATCH_SIZE = 16_384;

    private HistoryChecker() {}

    public static CheckReport checkFile(Path file) {
        return checkFile(file, _ -> {});
    }

    /** Checks {@code file}, and gives each record to {@code observer} in file order. */
    public static CheckReport checkFile(Path file, Consumer<HistoryRecord> observer) {
        try (Stream<String> lines = HistoryFormat.readLines(file);
                NamespacePartitions partitions = new NamespacePartitions(Files.size(file))) {
            ClusterHistory cluster = readHistory(lines, partitions, observer);
            List<PromiseCheck> checks = Stream.of(Promise.values())
                    .filter(promise -> promise.appliesToFleets() || !cluster.isFleet())
                    .map(promise -> createCheck(promise, cluster))
                    .filter(PromiseCheck::isApplicable)
                    .toList();
            checks.forEach(PromiseCheck::checkCluster);
            partitions.forEachNamespace(namespace -> checks.forEach(check -> check.checkNamespace(namespace)));
            return new CheckReport(
                    cluster.attemptCount(),
                    checks.stream().map(PromiseCheck::getResult).toList());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot check history file " + file + ": " + e, e);
        }
    }

    private static ClusterHistory readHistory(
            Stream<String> lines, NamespacePartitions partitions, Consumer<HistoryRecord> observer) {
        ClusterHistory.Builder builder = new ClusterHistory.Builder();
        lines.gather(Gatherers.windowFixed(PARSE_BATCH_SIZE)).forEach(batch -> {
            List<HistoryRecord> records =
                    batch.parallelStream().map(HistoryFormat::parseRecord).toList();
            for (int i = 0; i < records.size(); i++) {
                builder.addRecord(records.get(i));
                observer.accept(records.get(i));
                if (records.get(i) instanceof Attempt attempt) {
                    partitions.addLine(attempt.call().namespace(), batch.get(i));
                }
            }
        });
        return builder.build();
    }

    private static PromiseCheck createCheck(Promise promise, ClusterHistory cluster) {
        return switch (promise) {
            case P1_DURABILITY -> new DurabilityCheck(cluster);
            case P2_SINGLE_AUTHORITY -> new SingleAuthorityCheck(cluster);
            case P3_EXACTLY_ONCE -> new ExactlyOnceCheck(cluster);
            case P4_FRESH_RECALLS -> new FreshRecallCheck(cluster);
            case P5_WRITE_ACCEPTANCE -> new WriteAcceptanceCheck(cluster);
            case P6_MINORITY -> new MinorityCheck(cluster);
            case P7_FENCE -> new FenceCheck(cluster);
            case P8_ONE_VIEW -> new OneViewCheck(cluster);
            case EXACT_RECALLS -> new ExactRecallCheck(cluster);
            case NAMESPACE_LISTINGS -> new NamespaceListingCheck(cluster);
            case WRITE_RESULTS -> new WriteResultCheck(cluster);
            case FAILED_CONDITIONS -> new FailedConditionCheck(cluster);
            case REAL_TIME_ORDER -> new RealTimeOrderCheck(cluster);
            case READ_AFTER_READ -> new ReadAfterReadCheck(cluster);
            case REFUSED_WRITES -> new RefusedWriteCheck(cluster);
            case UNKNOWN_OUTCOMES -> new UnknownOutcomeCheck(cluster);
            case PIPELINE_ORDER -> new PipelineOrderCheck(cluster);
            case ANSWER_BOUND -> new AnswerBoundCheck(cluster);
            case EXPIRY -> new ExpiryCheck(cluster);
            case TIMESTAMPS -> new TimestampCheck(cluster);
            case EQUAL_DIGESTS -> new DigestCheck(cluster);
            case LEADER_TRANSFERS -> new LeaderTransferCheck(cluster);
            case GRACEFUL_STOPS -> new GracefulStopCheck(cluster);
            case MACHINE_REPLACEMENTS -> new ReplacementCheck(cluster);
            case COMPACTIONS -> new CompactionCheck(cluster);
            case BACKUPS -> new BackupCheck(cluster);
            case CLIENT_PARTITIONS -> new ClientPartitionCheck(cluster);
            case FLEET_CHANGES -> new FleetChangeCheck(cluster);
            case BACKGROUND_ANSWERS -> new BackgroundLoadCheck(cluster);
        };
    }
}
