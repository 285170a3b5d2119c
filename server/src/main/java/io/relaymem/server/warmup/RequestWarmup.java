package io.relaymem.server.warmup;

import io.relaymem.api.Limits;
import io.relaymem.engine.EngineOptions;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.server.config.ConfigException;
import io.relaymem.server.config.NodeConfig;
import io.relaymem.server.http.HttpConnection;
import io.relaymem.server.http.OperatorEndpoints;
import io.relaymem.server.loop.IoLoop;
import io.relaymem.server.request.ClientBudget;
import io.relaymem.server.request.RecallWorkers;
import io.relaymem.server.request.RequestCounters;
import io.relaymem.server.request.RequestProcessor;
import io.relaymem.server.resp.RespConnection;
import io.relaymem.server.security.ClientSecurity;
import io.relaymem.server.status.StatusSource;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends RESP and HTTP requests through the real connection code to a temporary engine, so that the code is compiled
 * before the first client connects. On a busy machine, an event loop that interprets it cannot answer within 2 s. See
 * journal/cold-start.md.
 */
public final class RequestWarmup {
    private static final Logger LOGGER = LoggerFactory.getLogger(RequestWarmup.class);

    /** The JVM first compiles a method at its 256th call. Longer vectors get fewer rounds, to bound the time. */
    private static final int FIRST_COMPILATION_ROUND_COUNT = 280;

    /** C2 takes a method after 5,000 calls, or later if its queue is long. */
    private static final int OPTIMIZATION_ROUND_COUNT = 10_000;

    /** Leaves the CPU to the compiler, which drops the queued methods that are no longer called. */
    private static final Duration PIPELINE_INTERVAL = Duration.ofMillis(4);

    private static final Duration OPTIMIZATION_TIMEOUT = Duration.ofSeconds(12);

    private final NodeConfig config;
    private final StatusSource statusSource;
    private final OperatorEndpoints operatorEndpoints;
    private final Consumer<Throwable> onFatalError;

    private interface RequestSender {
        void sendRequests(RequestProcessor processor) throws IOException;
    }

    public RequestWarmup(
            StatusSource statusSource, OperatorEndpoints operatorEndpoints, Consumer<Throwable> onFatalError) {
        config = statusSource.getConfig();
        this.statusSource = statusSource;
        this.operatorEndpoints = operatorEndpoints;
        this.onFatalError = onFatalError;
    }

    /** Returns the counters of the warm-up's requests, which the node's metrics do not include. */
    public RequestCounters runRequests() {
        return runOnTemporaryEngine(this::sendFirstPipelines);
    }

    /** Sends RESP requests until their code is optimized, or until {@code isNeeded} returns false. */
    RequestCounters runUntilOptimized(BooleanSupplier isNeeded) {
        return runOnTemporaryEngine(processor -> {
            PrivateListener resp = createRespListener(processor);
            WarmupPipelines pipelines = new WarmupPipelines(config.settings().dimension());
            long deadlineNanos = System.nanoTime() + OPTIMIZATION_TIMEOUT.toNanos();
            for (int round = 0;
                    round < OPTIMIZATION_ROUND_COUNT
                            && System.nanoTime() - deadlineNanos < 0
                            && isNeeded.getAsBoolean();
                    round += WarmupPipelines.ROUNDS_PER_PIPELINE) {
                resp.sendRequests(pipelines.formatRespPipeline());
                LockSupport.parkNanos(PIPELINE_INTERVAL.toNanos());
            }
        });
    }

    private RequestCounters runOnTemporaryEngine(RequestSender sender) {
        IoLoop loop = new IoLoop("warm-up-io", onFatalError);
        RecallWorkers workers = new RecallWorkers(onFatalError);
        MemoryEngine engine =
                new MemoryEngine(EngineOptions.of(config.settings().dimension(), Long.MAX_VALUE));
        RequestProcessor processor = new RequestProcessor(
                loop, new WarmupGateway(config, loop, engine), new ClientBudget(config.settings()), workers);
        loop.start(() -> {
            processor.flushSubmissions();
            processor.flushCompletions();
            return processor.runClientIteration();
        });
        try {
            sender.sendRequests(processor);
        } catch (IOException | ConfigException e) {
            LOGGER.warn("The warm-up over loopback failed, so the first requests will be slow: {}", e.toString());
        } finally {
            loop.stop();
            if (workers.stop()) {
                engine.close();
            }
        }
        return processor.getCounters();
    }

    private PrivateListener createRespListener(RequestProcessor processor) {
        return new PrivateListener(
                processor.getLoop(),
                channel -> RespConnection.initializeChannel(
                        channel, processor, statusSource, null, ClientSecurity.UNRESTRICTED));
    }

    private void sendFirstPipelines(RequestProcessor processor) throws IOException {

        PrivateListener resp = createRespListener(processor);
        PrivateListener http = new PrivateListener(
                processor.getLoop(),
                channel -> HttpConnection.initializeChannel(
                        channel, processor, config, operatorEndpoints, null, ClientSecurity.UNRESTRICTED));
        int dimension = config.settings().dimension();
        int roundCount = FIRST_COMPILATION_ROUND_COUNT
                * Limits.DEFAULT_DIMENSION
                / Math.max(dimension, Limits.DEFAULT_DIMENSION);
        // The first refusal of each kind loads and links classes for up to 10 ms.
        resp.sendRequests(WarmupPipelines.formatBadRespPipeline());
        http.sendRequests(WarmupPipelines.formatBadHttpPipeline());
        WarmupPipelines pipelines = new WarmupPipelines(dimension);
        for (int round = 0; round < roundCount; round += WarmupPipelines.ROUNDS_PER_PIPELINE) {
            resp.sendRequests(pipelines.formatRespPipeline());
            http.sendRequests(pipelines.formatHttpPipeline());
        }
    }
}
