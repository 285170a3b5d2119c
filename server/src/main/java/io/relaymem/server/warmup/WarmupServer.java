package io.relaymem.server.warmup;

import io.relaymem.config.NodeConfig;
import io.relaymem.server.clock.MonotonicClock;
import io.relaymem.server.connection.RecallWorkers;
import io.relaymem.server.connection.RequestProcessor;
import io.relaymem.server.http.HttpConnection;
import io.relaymem.server.http.OperatorEndpoints;
import io.relaymem.server.loop.IoLoop;
import io.relaymem.server.request.ClientBudget;
import io.relaymem.server.request.RequestCounters;
import io.relaymem.server.resp.RespConnection;
import io.relaymem.server.security.ClientSecurity;
import io.relaymem.server.status.StatusSource;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** The real connection code on a temporary loop, in front of a {@link WarmupBackend}, which it closes. */
final class WarmupServer implements AutoCloseable {
    private final StatusSource statusSource;
    private final WarmupBackend backend;
    private final IoLoop loop;
    private final RecallWorkers workers;
    private final RequestProcessor processor;

    WarmupServer(StatusSource statusSource, WarmupBackend backend, Consumer<Throwable> onFatalError) {
        this(statusSource, backend, MonotonicClock::getNanos, onFatalError);
    }

    WarmupServer(
            StatusSource statusSource,
            WarmupBackend backend,
            LongSupplier nanoClock,
            Consumer<Throwable> onFatalError) {
        this.statusSource = statusSource;
        this.backend = backend;
        NodeConfig config = statusSource.getConfig();
        loop = new IoLoop("warm-up-io", onFatalError);
        workers = new RecallWorkers(onFatalError);
        processor = new RequestProcessor(
                loop,
                new WarmupGateway(config, loop, backend),
                new ClientBudget(config.settings()),
                workers,
                nanoClock);
        loop.start(() -> {
            processor.flushSubmissions();
            long waitNanos = backend.poll();
            processor.flushCompletions();
            return processor.processRequests(RequestProcessor.RECALL_TIME_SLICE_NANOS, waitNanos);
        });
    }

    IoLoop getLoop() {
        return loop;
    }

    /** The node's metrics do not include these counters. */
    RequestCounters getCounters() {
        return processor.getCounters();
    }

    PrivateListener bindRespListener() {
        return new PrivateListener(
                loop,
                channel -> RespConnection.initializeChannel(
                        channel, processor, statusSource, null, ClientSecurity.UNRESTRICTED));
    }

    PrivateListener bindHttpListener(OperatorEndpoints endpoints) {
        return new PrivateListener(
                loop,
                channel -> HttpConnection.initializeChannel(
                        channel, processor, statusSource.getConfig(), endpoints, null, ClientSecurity.UNRESTRICTED));
    }

    @Override
    public void close() {
        loop.stop();
        if (workers.stop()) {
            backend.close();
        }
    }
}
