package io.relaymem.server.connection;

import com.google.common.util.concurrent.MoreExecutors;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.Request;
import io.relaymem.api.RequestException;
import io.relaymem.api.parse.RequestKind;
import io.relaymem.server.clock.MonotonicClock;
import io.relaymem.server.loop.IoLoop;
import io.relaymem.server.probe.NodeReports;
import io.relaymem.server.probe.ProbedRecall;
import io.relaymem.server.reply.ReplyFormat;
import io.relaymem.server.request.BarrierKeys;
import io.relaymem.server.request.ClientBudget;
import io.relaymem.server.request.RequestContext;
import io.relaymem.server.request.RequestCounters;
import io.relaymem.server.request.RequestGateway;
import io.relaymem.server.request.RequestPorts;
import io.relaymem.server.request.RequestScheduler;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Runs a {@link RequestScheduler} on one event loop and its connections. Methods run there unless they say otherwise. */
public final class RequestProcessor {
    /** How long a loop executes recalls before it returns to its sockets. */
    public static final long RECALL_TIME_SLICE_NANOS = 400_000;

    /** Limits each of an iteration's two parsing phases, so that a flood of requests cannot delay heartbeats. */
    private static final long MAX_PARSING_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    final RequestScheduler scheduler;
    final ClientBudget budget;
    final ConnectionSet connections;
    final LongSupplier nanoClock;

    /** Runs one {@link BackgroundParse} at a time, because a parser needs several times its input's memory. */
    final Executor parseExecutor = MoreExecutors.newSequentialExecutor(ForkJoinPool.commonPool());

    /** Null unless the node has several loops. */
    @Nullable
    LoopLoadMonitor loadMonitor;

    private final IoLoop loop;
    private final NodeReports probeReports;
    private final ClientProbes clientProbes;
    private boolean parsingTimed;
    private long parsingStartNanos;

    public RequestProcessor(IoLoop loop, RequestGateway replica, ClientBudget budget, RecallWorkers workers) {
        this(loop, replica, budget, workers, MonotonicClock::getNanos);
    }

    /** {@code nanoClock} decides every timeout of a request or connection. Any thread may read it. */
    public RequestProcessor(
            IoLoop loop, RequestGateway replica, ClientBudget budget, RecallWorkers workers, LongSupplier nanoClock) {
        this.loop = loop;
        this.budget = budget;
        this.nanoClock = nanoClock;
        probeReports = replica.getProbeReports();
        RequestPorts ports = new RequestPorts(
                nanoClock, createExecutor(loop), createExecutor(replica.getLoop()), workers.pool, workers.queue);
        scheduler = new RequestScheduler(replica, budget, ports);
        connections = new ConnectionSet(budget);
        clientProbes = new ClientProbes(connections, scheduler.getNowNanos());
        loop.scheduleRepeatedly(
                () -> connections.checkTimeouts(nanoClock.getAsLong()), StallDetector.CHECK_INTERVAL_MS);
    }

    public IoLoop getLoop() {
        return loop;
    }

    public ClientProbes getClientProbes() {
        return clientProbes;
    }

    public NodeReports getProbeReports() {
        return probeReports;
    }

    /** See {@link RequestScheduler#getNowNanos}. */
    public long getNowNanos() {
        return scheduler.getNowNanos();
    }

    public RequestCounters getCounters() {
        return scheduler.getCounters();
    }

    /** Counts a data request or a probe towards the load of {@code connection}. */
    public void countRequest(ClientConnection connection) {
        clientProbes.recordRequest(connection, scheduler.getNowNanos());
        if (loadMonitor != null) {
            loadMonitor.countRequest(connection.move);
        }
    }

    /** See {@link RequestScheduler#findRefusal}. */
    public @Nullable RequestException findRefusal(ClientConnection connection, RequestKind kind, byte[] namespace) {
        countRequest(connection);
        return scheduler.findRefusal(connection.requests, kind, namespace);
    }

    /** See {@link RequestScheduler#acceptRequest}. */
    public void acceptRequest(
            ClientConnection connection, RequestKind kind, Request request, ReplyFormat format, int wireBytes) {
        try {
            scheduler.requireClusterVersion(request);
        } catch (RequestException refusal) {
            connection.sendError(format, refusal);
            return;
        }
        BackgroundParse parse = connection.finishedParse;
        scheduler.acceptRequest(
                createContext(connection, kind, BarrierKeys.computeNamespaceHash(request), format, wireBytes),
                request,
                parse == null ? null : parse.getCommand());
    }

    /** See {@link RequestScheduler#acceptLocalRecall}. */
    public void acceptLocalRecall(
            ClientConnection connection,
            RequestKind kind,
            RecallRequest recall,
            ReplyFormat format,
            int wireBytes,
            ProbedRecall condition) {
        scheduler.acceptLocalRecall(
                createContext(connection, kind, condition.getNamespaceHash(), format, wireBytes), recall, condition);
    }

    /** Accepts a request of {@code wireBytes}, or answers it with the result of {@link #findRefusal}. */
    public void admitRequest(
            ClientConnection connection, RequestKind kind, Request request, ReplyFormat format, int wireBytes) {
        RequestException refusal = findRefusal(connection, kind, request.namespace());
        if (refusal == null) {
            acceptRequest(connection, kind, request, format, wireBytes);
        } else {
            connection.sendError(format, refusal);
        }
    }

    /** See {@link RequestScheduler#flushSubmissions}. */
    public void flushSubmissions() {
        scheduler.flushSubmissions();
    }

    /** See {@link RequestScheduler#flushCompletions}. */
    public void flushCompletions() {
        scheduler.flushCompletions();
    }

    /** See {@link RequestScheduler#onApplied}. */
    public void onApplied(long index) {
        scheduler.onApplied(index);
    }

    /**
     * Executes recalls for about {@code timeSliceNanos} and sends the replies. Returns the nanoseconds for which the loop
     * may then block, at most {@code maxWaitNanos}.
     */
    public long processRequests(long timeSliceNanos, long maxWaitNanos) {
        scheduler.executeRequests(timeSliceNanos);
        // Flushing resumes paused connections, which must not lose their time to those that were just read.
        parsingTimed = false;
        connections.flushConnections();
        parsingTimed = false;
        if (loadMonitor != null) {
            long nowNanos = scheduler.refreshTime();
            loadMonitor.recordIteration(scheduler.getIterationNanos(), nowNanos);
        }
        return scheduler.endIteration(connections.hasScheduledFlush() ? 0 : maxWaitNanos);
    }

    /** The step of a loop that has no replica. Returns the nanoseconds for which the loop may then block. */
    public long runClientIteration() {
        flushSubmissions();
        long waitNanos = processRequests(RECALL_TIME_SLICE_NANOS, Long.MAX_VALUE);
        return waitNanos > 0 && scheduler.tryApplyAwaitedEntries() ? 0 : waitNanos;
    }

    /** Stops reading requests, and closes each connection once its admitted requests are answered. */
    public void closeConnectionsAfterReplies() {
        scheduler.beginStop();
        connections.closeAfterReplies();
    }

    void detachConnection(ClientConnection connection) {
        connections.detachConnection(connection);
        if (loadMonitor != null) {
            loadMonitor.removeConnection(connection.move);
        }
    }

    /** Returns whether this parsing phase has used its time, counted from the first call in it. */
    boolean isParsingTimeExceeded() {
        long nowNanos = scheduler.refreshTime();
        if (!parsingTimed) {
            parsingTimed = true;
            parsingStartNanos = nowNanos;
        }
        return nowNanos - parsingStartNanos > MAX_PARSING_NANOS;
    }

    private RequestContext createContext(
            ClientConnection connection, RequestKind kind, long namespaceHash, ReplyFormat format, int wireBytes) {
        BackgroundParse parse = connection.finishedParse;
        long receivedNanos = parse == null ? scheduler.getNowNanos() : parse.receivedNanos;
        return new RequestContext(
                connection.requests,
                kind,
                namespaceHash,
                format,
                wireBytes,
                receivedNanos,
                connection.identity.captureAccessCheck());
    }

    /** A task from the target's own thread runs at once, so a request crosses no queue on the replica's loop. */
    private static Executor createExecutor(IoLoop target) {
        return task -> {
            if (target.getEventLoop().inEventLoop()) {
                task.run();
            } else {
                target.execute(task);
            }
        };
    }
}
