package io.relaymem.server.security;

import io.relaymem.server.config.ConfigException;
import io.relaymem.server.config.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The tokens that are valid now. It follows the changes of its file on its own thread; any thread may query it. */
final class TokenStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(TokenStore.class);
    private static final long RELOAD_INTERVAL_MS = 500;

    private final Path file;
    private final ScheduledExecutorService reloader = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("tokens").daemon().factory());
    private volatile Map<String, Permissions> permissionsByHash = Map.of();
    private Map<String, Object> loadedAttributes = Map.of();
    private @Nullable String lastFailure;

    /** Throws {@link ConfigException} if {@code file} is invalid. */
    TokenStore(Path file) {
        this.file = file;
        loadIfChanged();
        // Polling, unlike a watch on the directory, also sees a replaced symbolic link.
        var _ = reloader.scheduleWithFixedDelay(
                this::reloadTokens, RELOAD_INTERVAL_MS, RELOAD_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    @Nullable
    Permissions findPermissions(String tokenHash) {
        return permissionsByHash.get(tokenHash);
    }

    void close() {
        reloader.shutdown();
    }

    /** A half-written or mistyped file must not lock all clients out. */
    private void reloadTokens() {
        try {
            loadIfChanged();
            lastFailure = null;
        } catch (ConfigException e) {
            if (!Objects.equals(e.getMessage(), lastFailure)) {
                lastFailure = e.getMessage();
                LOGGER.error("The previous tokens stay valid: {}", lastFailure);
            }
        }
    }

    private void loadIfChanged() {
        Map<String, Object> attributes = readAttributes();
        if (!attributes.equals(loadedAttributes)) {
            PrivateFiles.requirePrivate("tokens_file", file);
            permissionsByHash = TokenFile.readTokens(file).stream()
                    .collect(Collectors.toUnmodifiableMap(TokenEntry::sha256, Permissions::fromEntry));
            loadedAttributes = attributes;
            LOGGER.info("Loaded {} tokens from {}", permissionsByHash.size(), file);
        }
    }

    private Map<String, Object> readAttributes() {
        try {
            return Files.readAttributes(file, "unix:ino,ctime,size");
        } catch (IOException e) {
            throw new ConfigException("cannot read tokens_file: " + e, e);
        }
    }
}
