package io.relaymem.server.config;

import io.relaymem.config.ConfigException;
import io.relaymem.config.NodeConfigFile;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows {@code max_memory_bytes} in a node's file, only so that status can tell whether it is the value in force. */
public final class ConfigFileWatcher {
    private static final Logger LOGGER = LoggerFactory.getLogger(ConfigFileWatcher.class);
    private static final long INTERVAL_MS = 1_000;

    private final Path file;
    private final LongConsumer maxMemoryListener;
    private Map<String, Object> lastAttributes = Map.of();

    private ConfigFileWatcher(Path file, LongConsumer maxMemoryListener) {
        this.file = file;
        this.maxMemoryListener = maxMemoryListener;
    }

    /** Polls {@code file} and runs {@code credentialReloader}, on a daemon thread for the rest of the process. */
    public static void startWatching(Path file, LongConsumer maxMemoryListener, Runnable credentialReloader) {
        ConfigFileWatcher watcher = new ConfigFileWatcher(file, maxMemoryListener);
        var _ = Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().name("config").daemon().factory())
                .scheduleWithFixedDelay(
                        () -> {
                            watcher.readIfChanged();
                            credentialReloader.run();
                        },
                        INTERVAL_MS,
                        INTERVAL_MS,
                        TimeUnit.MILLISECONDS);
    }

    private void readIfChanged() {
        try {
            Map<String, Object> attributes = ReloadedValue.readAttributes(file);
            if (!attributes.equals(lastAttributes)) {
                lastAttributes = attributes;
                maxMemoryListener.accept(
                        NodeConfigFile.readConfig(file).settings().maxMemoryBytes());
            }
        } catch (ConfigException e) {
            LOGGER.debug("Cannot reread {}", file, e);
        }
    }
}
