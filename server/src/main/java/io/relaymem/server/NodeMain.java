package io.relaymem.server;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.util.ResourceLeakDetector;
import io.relaymem.config.ConfigException;
import io.relaymem.config.NodeConfig;
import io.relaymem.config.NodeConfigFile;
import io.relaymem.consensus.recovery.DivergedException;
import io.relaymem.consensus.recovery.SupersededException;
import io.relaymem.server.config.StorageConfigs;
import io.relaymem.server.loop.HostNameResolver;
import io.relaymem.server.warmup.NodeWarmup;
import io.relaymem.storage.NodeStorage;
import io.relaymem.storage.StorageException;
import io.relaymem.storage.WitnessDirectory;
import io.relaymem.storage.file.LocalDisk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one node in the foreground: {@code NodeMain --config FILE}. */
public final class NodeMain {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeMain.class);
    private static final int EXIT_FAILURE = 1;
    private static final int EXIT_USAGE = 2;
    private static final int EXIT_FATAL_ERROR = 70;

    /** Another machine has replaced this one, so a supervisor should not restart the process. */
    private static final int EXIT_SUPERSEDED = 78;

    /** The cluster contradicts this node's data, so a supervisor should not restart the process. */
    private static final int EXIT_DIVERGED = 65;

    /** How long the report of a failure may delay the exit. */
    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(2);

    private NodeMain() {}

    public static void main(String[] arguments) {
        if (arguments.length != 2 || !arguments[0].equals("--config")) {
            System.err.println("usage: relaymem node --config FILE");
            System.exit(EXIT_USAGE);
        }
        System.exit(run(Path.of(arguments[1])));
    }

    /** Runs the node until the JVM shuts down, and returns the exit status. */
    public static int run(Path configFile) {
        HostNameResolver.configureCache();
        AsyncLogging.wrapAppenders();
        // Netty otherwise captures a stack trace for every 128th buffer.
        ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
        Node node;
        try {
            NodeConfig config = NodeConfigFile.readConfig(configFile);
            WitnessDirectory.requireVolatile(config.witnessDir());
            // Before any port opens, so that a supervisor never takes this start for a success.
            NodeStorage.requireNotDiverged(new LocalDisk(), StorageConfigs.fromNodeConfig(config));
            HostChecks.selectNativeDirectory(config);
            HostChecks.logLimitations();
            CompletableFuture<?> warmup = CompletableFuture.runAsync(
                    () -> NodeWarmup.warmUp(config.settings()),
                    Thread.ofPlatform().name("warm-up").daemon()::start);
            node = new Node(config, NodeMain::haltProcess);
            OldGenerationLimit.startMonitoring(node.createPauseAnnouncer());
            node.watchFiles(configFile);
            node.startWithWarmup(warmup);
        } catch (ConfigException | StorageException | DivergedException e) {
            AsyncLogging.stopAppenders();
            printFailure(String.valueOf(e.getMessage()));
            return e instanceof DivergedException ? EXIT_DIVERGED : EXIT_FAILURE;
        } catch (RuntimeException | Error e) {
            haltProcess(e);
            return EXIT_FATAL_ERROR;
        }
        CompletableFuture<Integer> exitStatus = new CompletableFuture<>();
        Runtime.getRuntime()
                .addShutdownHook(new Thread(
                        () -> {
                            stopNode(node);
                            exitStatus.complete(0);
                        },
                        "shutdown"));
        return exitStatus.join();
    }

    private static void stopNode(Node node) {
        try {
            node.drain();
            node.close();
        } finally {
            AsyncLogging.stopAppenders();
        }
    }

    /** Prints on another thread, because a full pipe or a stalled disk must not keep a failed node running. */
    private static void printFailure(String message) {
        Thread printer = Thread.ofPlatform().daemon().start(() -> System.err.println("relaymem: " + message));
        Uninterruptibles.joinUninterruptibly(printer, REPORT_TIMEOUT);
    }

    /** Skips the shutdown hook: the replica's state is not trustworthy, and a restart recovers as after a crash. */
    private static void haltProcess(Throwable error) {
        try {
            String reason = switch (error) {
                case StorageException _ -> "a storage failure: " + error.getMessage();
                case SupersededException _, DivergedException _ -> "learning that " + error.getMessage();
                default -> "an internal error: " + error;
            };
            try {
                printFailure("the node halts after " + reason);
            } finally {
                LOGGER.error("The node halts after {}", reason, error);
                AsyncLogging.stopAppenders();
            }
        } finally {
            Runtime.getRuntime()
                    .halt(
                            switch (error) {
                                case SupersededException _ -> EXIT_SUPERSEDED;
                                case DivergedException _ -> EXIT_DIVERGED;
                                default -> EXIT_FATAL_ERROR;
                            });
        }
    }
}
