package io.relaymem.verification;

import io.relaymem.admin.DigestReport;
import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.verification.history.ActionResult;
import io.relaymem.verification.history.DigestSample;
import io.relaymem.verification.history.Event;
import io.relaymem.verification.history.EventKind;
import io.relaymem.verification.history.HistoryClock;
import io.relaymem.verification.history.HistoryWriter;
import io.relaymem.verification.workload.Workload;
import io.relaymem.verification.workload.WorkloadCounters;
import io.relaymem.verification.workload.WorkloadOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A recorded workload on a running cluster, whose history is checked at the end. */
public final class CheckedRun implements AutoCloseable {
    /** How long a cluster without faults may take to serve again. */
    public static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(90);

    /** The load after the last fault, which proves progress and gives even a short run evidence of rare operations. */
    private static final int FINAL_WRITE_COUNT = 500;

    private static final long FINAL_LOAD_MS = 1500;
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

    private final LocalCluster cluster;
    private final HistoryWriter history;
    private final Workload workload;
    private volatile Consumer<Event> eventListener = _ -> {};
    private boolean closed;

    /** Starts sampling the nodes, but no load. The run closes {@code history}. */
    public CheckedRun(LocalCluster cluster, WorkloadOptions options, HistoryWriter history) {
        this.cluster = cluster;
        this.history = history;
        workload = new Workload(cluster.getNodes(), options, history);
    }

    /** Starts the load, and records it in {@code historyFile}. */
    public static CheckedRun start(LocalCluster cluster, WorkloadOptions options, Path historyFile) {
        CheckedRun run = new CheckedRun(cluster, options, HistoryWriter.create(historyFile));
        run.workload.startLoad();
        return run;
    }

    public Workload getWorkload() {
        return workload;
    }

    public void setEventListener(Consumer<Event> listener) {
        eventListener = listener;
    }

    /** Records an event; {@link EventKind} says whether to call this before or after the action. */
    public void recordEvent(EventKind kind, Collection<Integer> nodeIds, String detail) {
        Event event = new Event(HistoryClock.getMicros(), kind, List.copyOf(nodeIds), detail);
        history.append(event);
        eventListener.accept(event);
    }

    public void recordEvent(EventKind kind, int nodeId) {
        recordEvent(kind, List.of(nodeId), "");
    }

    public void recordResult(ActionResult result) {
        history.append(result);
    }

    /** Records that {@code minority} is cut off from all other nodes until the next {@link EventKind#HEAL}. */
    public void recordIsolation(Collection<Integer> minority) {
        recordEvent(EventKind.ISOLATE, minority, "");
    }

    /** Waits for {@code count} more acknowledgements. */
    public void waitForAcknowledgedWrites(long count, Duration timeout) {
        WorkloadCounters counters = workload.getCounters();
        long expectedCount = counters.getAcknowledgedCount() + count;
        Polling.waitUntil(
                count + " more acknowledged writes", timeout, () -> counters.getAcknowledgedCount() >= expectedCount);
    }

    /** Sends {@code count} writes and recalls to one node, which may be paused, without waiting for the replies. */
    public void sendProbes(int nodeId, int count) {
        workload.sendProbes(nodeId, count);
    }

    /** Repeats up to {@code count} earlier request ids, and waits for their results. */
    public void retryEarlierWrites(int count) {
        workload.repeatEarlierWrites(count);
    }

    /** Requests {@code step} until it is done. */
    public NodeStatus runMigrationStep(MigrationStep step, Duration timeout) {
        String stepName = step.name().toLowerCase(Locale.ROOT);
        recordEvent(EventKind.MIGRATION, List.of(), stepName + " requested");
        NodeStatus status = repeatUntilSuccess(timeout, () -> cluster.migrate(step));
        recordEvent(EventKind.MIGRATION, List.of(), stepName + " done");
        return status;
    }

    /** Repeats an operator's command after any failure, which a concurrent fault may cause, until {@code timeout}. */
    public static <T> T repeatUntilSuccess(Duration timeout, Supplier<T> command) {
        return Polling.retryCall(timeout, RETRY_INTERVAL, _ -> true, command);
    }

    /** Requires progress, stops the load, resolves unknown outcomes, reads everything back and compares digests. */
    public void completeHistory() {
        cluster.waitUntilServing(RECOVERY_TIMEOUT);
        waitForAcknowledgedWrites(FINAL_WRITE_COUNT, RECOVERY_TIMEOUT);
        Polling.sleepMillis(FINAL_LOAD_MS);
        workload.stopLoad();
        workload.repeatEarlierWrites(FINAL_WRITE_COUNT);
        workload.readBack(workload.getNamespaceNames());
        compareDigests();
    }

    /** Records digest comparisons until one covers every node or finds a difference. */
    public void compareDigests() {
        compareDigests(cluster, history);
    }

    /** Like {@link #compareDigests()}, for any cluster. */
    public static void compareDigests(LocalCluster cluster, HistoryWriter history) {
        int nodeCount = cluster.getNodes().size();
        Polling.waitUntil("the digests of all nodes", RECOVERY_TIMEOUT, () -> {
            DigestReport report = cluster.checkDigests();
            history.append(
                    new DigestSample(HistoryClock.getMicros(), nodeCount, report.countEqual(), report.hasDifference()));
            return report.hasDifference() || report.countEqual() == nodeCount;
        });
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            try (history) {
                workload.close();
            }
        }
    }
}
