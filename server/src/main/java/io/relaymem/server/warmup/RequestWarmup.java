package io.relaymem.server.warmup;

import io.relaymem.api.Limits;
import io.relaymem.engine.EngineOptions;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.server.config.ConfigException;
import io.relaymem.server.config.NodeConfig;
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
import java.io.IOException;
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

    private final NodeConfig config;
    private final StatusSource statusSource;
    private final OperatorEndpoints operatorEndpoints;
    private final Consumer<Throwable> onFatalError;

    public RequestWarmup(
            StatusSource statusSource, OperatorEndpoints operatorEndpoints, Consumer<Throwable> onFatalError) {
        config = statusSource.getConfig();
        this.statusSource = statusSource;
        this.operatorEndpoints = operatorEndpoints;
        this.onFatalError = onFatalError;
    }

    /** Returns the counters of the warm-up's requests, which the node's metrics do not include. */
    public RequestCounters runRequests() {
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
            sendPipelines(processor);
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

    private void sendPipelines(RequestProcessor processor) throws IOException {
        PrivateListener resp = new PrivateListener(
                processor.getLoop(),
                channel -> RespConnection.initializeChannel(
                        channel, processor, statusSource, null, ClientSecurity.UNRESTRICTED));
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
