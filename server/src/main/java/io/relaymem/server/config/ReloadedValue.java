package io.relaymem.server.config;

import io.relaymem.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A value that is loaded from files, and again when they change. Any thread may read it; one other reloads it. */
public final class ReloadedValue<T> {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReloadedValue.class);

    /** Unchanged files can become valid, as a certificate does at its start time. */
    private static final int POLLS_PER_RETRY = 30;

    private final List<Path> files;
    private final Supplier<T> loader;
    private List<Map<String, Object>> attributes;
    private int pollCount;
    private volatile T value;
    private volatile boolean reloadFailed;

    /** {@code loader} throws {@link ConfigException} if the files are invalid, and so does this constructor. */
    public ReloadedValue(List<Path> files, Supplier<T> loader) {
        this.files = files;
        this.loader = loader;
        this.attributes = files.stream().map(ReloadedValue::readAttributes).toList();
        this.value = loader.get();
    }

    /** Returns the last valid value. */
    public T getValue() {
        return value;
    }

    public boolean hasReloadFailed() {
        return reloadFailed;
    }

    public void reloadIfChanged() {
        List<Map<String, Object>> latest =
                files.stream().map(ReloadedValue::readAttributes).toList();
        boolean isChanged = !latest.equals(attributes);
        if (!isChanged && !(reloadFailed && ++pollCount % POLLS_PER_RETRY == 0)) {
            return;
        }
        attributes = latest;
        try {
            value = loader.get();
            reloadFailed = false;
            LOGGER.info("Reloaded {}", files);
        } catch (ConfigException e) {
            reloadFailed = true;
            if (isChanged) {
                LOGGER.warn("Keeping the previous content of {}: {}", files, e.getMessage());
            }
        }
    }

    /** Returns attributes that change with the content or the mode of {@code file}, or none if it is inaccessible. */
    static Map<String, Object> readAttributes(Path file) {
        try {
            return Files.readAttributes(file, "unix:ino,ctime,size");
        } catch (IOException _) {
            return Map.of();
        }
    }
}
