package io.relaymem.server.security;

import io.relaymem.config.ConfigException;
import io.relaymem.config.PrivateFiles;
import io.relaymem.server.config.RestoreSourceFile;
import io.relaymem.server.security.RevocationFile.Integrity;
import io.relaymem.storage.DataDirectory;
import io.relaymem.storage.file.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tokens that are valid now: those of the {@code tokens_file}, without every revocation that this node has learnt from
 * that file, a peer or an operator. It does its file I/O on its own thread; any thread may call it.
 */
public final class TokenStore implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(TokenStore.class);
    private static final long RELOAD_INTERVAL_MS = 500;

    private final Path file;
    private final RevocationFile revocationFile;
    private final RevocationRecovery recovery;
    private final LocalDisk disk = new LocalDisk();

    /** The tokens that the file had at the start. One that the operator adds later needs no peer. */
    private final Set<String> initialTokenHashes;

    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("tokens").daemon().factory());

    private volatile Map<String, Permissions> permissionsByHash = Map.of();
    private volatile Revocations revocations = Revocations.NONE;
    private volatile @Nullable String loadFailure;
    private volatile boolean storageFailed;
    private List<TokenEntry> fileTokens = List.of();
    private Map<String, Object> loadedAttributes = Map.of();
    private int storedCount;
    private boolean isStoredListIntact;

    /** Throws {@link ConfigException} if {@code file} is invalid. */
    public TokenStore(Path file, RevocationFile revocationFile, int nodeCount) {
        this.file = file;
        this.revocationFile = revocationFile;
        Integrity integrity = Integrity.DAMAGED;
        try {
            // Records the directory's identity, so that nothing is written to a volume that is mounted later.
            disk.createDirectory(revocationFile.dataDirectory());
            revocations = revocationFile.readRevocations();
            storedCount = revocations.getCount();
            integrity = revocationFile.checkIntegrity(revocations);
        } catch (ConfigException | IOException e) {
            storageFailed = true;
            LOGGER.error("The revocations will be copied from the peers: {}", e.getMessage());
        }
        isStoredListIntact = integrity == Integrity.INTACT;
        // An I/O error counts as an empty disk, which accepts the fewest tokens.
        boolean hasDataFiles = Files.exists(revocationFile.dataDirectory().resolve(DataDirectory.WAL_MANIFEST));
        boolean isRestored = RestoreSourceFile.mayExist(revocationFile.dataDirectory());
        recovery = new RevocationRecovery(nodeCount, integrity, hasDataFiles, isRestored);
        loadIfChanged();
        initialTokenHashes = permissionsByHash.keySet();
        // Polling, unlike a watch on the directory, also sees a replaced symbolic link.
        var _ = executor.scheduleWithFixedDelay(
                this::synchronizeFiles, RELOAD_INTERVAL_MS, RELOAD_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    public RevocationRecovery getRecovery() {
        return recovery;
    }

    public Revocations getRevocations() {
        return revocations;
    }

    /** Refuses the tokens of {@code added} from now on. The result tells whether the revocations are durable. */
    public CompletableFuture<Boolean> addRevocations(Revocations added) {
        mergeRevocations(added);
        return CompletableFuture.supplyAsync(this::storeRevocations, executor);
    }

    public synchronized TokenStatus getStatus() {
        return new TokenStatus(
                loadFailure != null,
                permissionsByHash.size() < fileTokens.size(),
                storageFailed,
                revocations.getCount());
    }

    /** Returns whether this node may have lost a revocation of the token. For {@code statusOnly}, only a known loss counts. */
    boolean mayBeRevoked(String tokenHash, boolean statusOnly) {
        return (statusOnly ? recovery.hasKnownLoss() : !recovery.isComplete())
                && initialTokenHashes.contains(tokenHash);
    }

    @Nullable
    Permissions findPermissions(String tokenHash) {
        return permissionsByHash.get(tokenHash);
    }

    @Override
    public void close() {
        executor.shutdown();
    }

    private void synchronizeFiles() {
        reloadTokens();
        storeRevocations();
    }

    /** A half-written or mistyped file must not lock all clients out. */
    private void reloadTokens() {
        try {
            loadIfChanged();
            loadFailure = null;
        } catch (ConfigException e) {
            if (!Objects.equals(e.getMessage(), loadFailure)) {
                loadFailure = e.getMessage();
                LOGGER.error("The previous tokens stay valid unless they are revoked: {}", loadFailure);
            }
        }
    }

    private void loadIfChanged() {
        Map<String, Object> attributes = readAttributes();
        if (!attributes.equals(loadedAttributes)) {
            PrivateFiles.requirePrivate("tokens_file", file);
            adoptFile(TokenFile.readFile(file));
            loadedAttributes = attributes;
            LOGGER.info("Loaded {} tokens from {}", permissionsByHash.size(), file);
        }
    }

    private synchronized void adoptFile(TokenFile content) {
        fileTokens = content.tokens();
        mergeRevocations(Revocations.ofHashes(
                content.revoked().stream().map(RevokedToken::sha256).toList()));
    }

    private synchronized void mergeRevocations(Revocations added) {
        Revocations merged = revocations.merge(added);
        permissionsByHash = fileTokens.stream()
                .filter(token -> !merged.containsHash(token.sha256()))
                .collect(Collectors.toUnmodifiableMap(TokenEntry::sha256, Permissions::fromEntry));
        revocations = merged;
    }

    private boolean storeRevocations() {
        // First, because the revocations arrive before the recovery is complete.
        boolean isIntact = isStoredListIntact || recovery.isComplete();
        Revocations current = revocations;
        if (current.getCount() != storedCount || isIntact != isStoredListIntact) {
            try {
                disk.requireSameParent(revocationFile.getPath());
                revocationFile.writeRevocations(current);
                if (isIntact) {
                    revocationFile.writeChecksum(current);
                }
                isStoredListIntact = isIntact;
                storedCount = current.getCount();
                storageFailed = false;
            } catch (ConfigException | IOException e) {
                if (!storageFailed) {
                    LOGGER.error("The revocations are not stored yet: {}", e.getMessage());
                }
                storageFailed = true;
            }
        }
        return !storageFailed;
    }

    private Map<String, Object> readAttributes() {
        try {
            return Files.readAttributes(file, "unix:ino,ctime,size");
        } catch (IOException e) {
            throw new ConfigException("cannot read tokens_file: " + e, e);
        }
    }
}
