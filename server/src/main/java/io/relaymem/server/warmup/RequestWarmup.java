package io.relaymem.server.warmup;

import com.google.common.base.Stopwatch;
import io.relaymem.config.ConfigException;
import io.relaymem.config.NodeConfig;
import io.relaymem.server.clock.MonotonicClock;
import io.relaymem.server.http.OperatorEndpoints;
import io.relaymem.server.request.RequestCounters;
import io.relaymem.server.status.StatusSource;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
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

    /** The optimizing compiler takes a method after 5,000 to 15,000 calls. */
    private static final int OPTIMIZATION_ROUND_COUNT = 20_000;

    private static final Duration COMPILER_CHECK_INTERVAL = Duration.ofMillis(500);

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
        // A refused request does not reach the code that it should compile, and a busy machine needs the warm-up most.
        try (WarmupServer server = new WarmupServer(
                statusSource,
                new WarmupEngine(config.settings().dimension()),
                new StepLimitedClock(MonotonicClock::getNanos),
                onFatalError)) {
            try {
                sendPipelines(server.bindRespListener(), server.bindHttpListener(operatorEndpoints));
            } catch (IOException | ConfigException e) {
                logFailure(e);
            }
            return server.getCounters();
        }
    }

    /**
     * Sends RESP requests until the optimizing compiler has finished their code, for at most {@code timeout}. Returns their
     * counters.
     */
    public RequestCounters optimizeRequests(Duration timeout) {
        int dimension = config.settings().dimension();
        WarmupPipelines pipelines = new WarmupPipelines(dimension);
        CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
        Stopwatch stopwatch = Stopwatch.createStarted();
        try (WarmupServer server = new WarmupServer(statusSource, new WarmupEngine(dimension), onFatalError)) {
            try {
                PrivateListener resp = server.bindRespListener();
                boolean isCompiling = true;
                for (int round = 0;
                        (round < OPTIMIZATION_ROUND_COUNT || isCompiling)
                                && stopwatch.elapsed().compareTo(timeout) < 0; ) {
                    long compilationMs = compiler.getTotalCompilationTime();
                    Stopwatch interval = Stopwatch.createStarted();
                    for (;
                            interval.elapsed().compareTo(COMPILER_CHECK_INTERVAL) < 0;
                            round += WarmupPipelines.ROUNDS_PER_PIPELINE) {
                        resp.sendRequests(pipelines.formatRespPipeline());
                    }
                    isCompiling =
                            compiler.getTotalCompilationTime() - compilationMs > COMPILER_CHECK_INTERVAL.toMillis() / 2;
                }
            } catch (IOException | ConfigException e) {
                logFailure(e);
            }
            return server.getCounters();
        }
    }

    private static void logFailure(Exception cause) {
        LOGGER.warn("The warm-up over loopback failed, so the first requests will be slow: {}", cause.toString());
    }

    private void sendPipelines(PrivateListener resp, PrivateListener http) throws IOException {
        // The first refusal of each kind loads and links classes for up to 10 ms.
        resp.sendRequests(WarmupPipelines.formatBadRespPipeline());
        http.sendRequests(WarmupPipelines.formatBadHttpPipeline());
        WarmupPipelines pipelines = new WarmupPipelines(config.settings().dimension());
        int roundCount = NodeWarmup.isShort() ? 1 : pipelines.scaleCount(FIRST_COMPILATION_ROUND_COUNT);
        for (int round = 0; round < roundCount; round += WarmupPipelines.ROUNDS_PER_PIPELINE) {
            resp.sendRequests(pipelines.formatRespPipeline());
            // On one CPU, further HTTP requests would delay every start by over half a second.
            if (round == 0 || Runtime.getRuntime().availableProcessors() > 1) {
                http.sendRequests(pipelines.formatHttpPipeline());
            }
        }
    }
}
