package io.relaymem.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.config.Generation;
import io.relaymem.consensus.config.Generations;
import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.server.security.ClientIdentity;
import io.relaymem.server.security.NodeRestorer;
import io.relaymem.server.security.RevocationFile;
import io.relaymem.server.security.Revocations;
import io.relaymem.server.security.TokenEntry;
import io.relaymem.server.security.TokenFile;
import io.relaymem.server.security.TokenStore;
import io.relaymem.storage.NodeStorage;
import io.relaymem.storage.StorageConfig;
import io.relaymem.storage.StorageLimits;
import io.relaymem.storage.file.LocalDisk;
import io.relaymem.storage.snapshot.BackupFile;
import io.relaymem.storage.snapshot.BackupHeader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node of five whose tokens file still lists a revoked token. Each token's text is its name. */
class LostRevocationsTest {
    private static final Revocations REVOCATIONS = Revocations.ofHashes(List.of(TokenEntry.hashToken("revoked")));
    private static final String LOSS_MESSAGE = "has lost its list of revoked tokens";

    @TempDir
    private Path directory;

    @BeforeEach
    void writeOutdatedTokens() {
        writeTokens("valid", "revoked");
    }

    @Test
    void wipedNodeAcceptsNoTokenUntilTwoPeersHaveReported() {
        try (TokenStore store = openStore()) {
            receiveReports(store, 2);
            receiveReports(store, 2);
            assertThat(presentToken(store, "revoked")).hasMessageContaining(LOSS_MESSAGE);

            store.addRevocations(REVOCATIONS).join();
            receiveReports(store, 3);
            assertOnlyValidTokenIsAccepted(store);
        }
    }

    @Test
    void wipedNodeOfThreeNeedsOnePeerThatHasKeptItsDisk() {
        try (TokenStore store = openStore(3)) {
            receiveReports(store, 2);
            assertThat(requestData(store, "valid")).isNull();
        }
    }

    /** The first peer has lost its disk, or only its list. */
    @ParameterizedTest
    @EnumSource(names = {"STALE", "CURRENT"})
    void wipedNodeOfAClusterThatHasGrownToFiveNeedsTwoPeers(DiskStatus firstPeerStatus) {
        Generations grown = Generations.INITIAL.merge(5, new Generation(2, "127.0.0.1:7405:7415:7425"));
        try (TokenStore store = openStore(3)) {
            store.getRecovery()
                    .onPeerReport(
                            2, firstPeerStatus, firstPeerStatus == DiskStatus.STALE ? Generations.INITIAL : grown);
            assertThat(requestData(store, "revoked")).hasMessageContaining(LOSS_MESSAGE);

            store.addRevocations(REVOCATIONS).join();
            store.getRecovery().onPeerReport(4, DiskStatus.CURRENT, grown);
            assertOnlyValidTokenIsAccepted(store);
        }
    }

    @Test
    void nodeAcceptsNoTokenWhileItsDiskIsStale() {
        NodeStorage.format(new LocalDisk(), createConfig());
        try (TokenStore store = openStore()) {
            assertThat(presentToken(store, "valid")).isNull();
            store.getRecovery().onDiskStatus(DiskStatus.STALE);
            assertThat(presentToken(store, "revoked")).hasMessageContaining(LOSS_MESSAGE);
            store.getRecovery().onDiskStatus(DiskStatus.CURRENT);
            assertThat(presentToken(store, "valid")).isNull();
        }
    }

    @Test
    void nodeWithADamagedRevocationFileAcceptsNoToken() throws IOException {
        NodeStorage.format(new LocalDisk(), createConfig());
        Files.writeString(new RevocationFile(createConfig().dataDirectory()).getPath(), "{");
        try (TokenStore store = openStore()) {
            assertThat(presentToken(store, "revoked")).hasMessageContaining(LOSS_MESSAGE);
        }
    }

    @Test
    void intactListOnACurrentDiskNeedsNoPeer() {
        storeCompleteList();
        new RevocationFile(createConfig().dataDirectory()).addRevocations(createRevocations("while stopped"));
        try (TokenStore store = openStore()) {
            store.getRecovery().onDiskStatus(DiskStatus.CURRENT);
            assertOnlyValidTokenIsAccepted(store);
            assertThat(requestData(store, "valid")).isNull();
        }
    }

    @Test
    void diskThatIsLoadingOrUnverifiedServesOnlyStatusUntilAMajorityHasReported() {
        storeCompleteList();
        try (TokenStore store = openStore()) {
            assertThat(requestData(store, "valid")).hasMessageContaining(LOSS_MESSAGE);
            store.getRecovery().onDiskStatus(DiskStatus.UNVERIFIED);
            receiveReports(store, 2);
            ClientIdentity identity = new ClientIdentity(store);
            identity.presentToken("valid");
            assertThat(catchThrowable(() -> identity.checkOperator("test"))).hasMessageContaining(LOSS_MESSAGE);
            assertThat(catchThrowable(identity::createReadFilter)).hasMessageContaining(LOSS_MESSAGE);
            assertThat(requestData(store, "valid")).hasMessageContaining(LOSS_MESSAGE);

            receiveReports(store, 3);
            assertThat(requestData(store, "valid")).isNull();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"missing", "both files missing", "empty", "changed digit"})
    void damagedListIsNotTrustedAfterLaterRevocationsAndRestarts(String damage) throws IOException {
        storeCompleteList();
        RevocationFile file = new RevocationFile(createConfig().dataDirectory());
        long fingerprint = REVOCATIONS.fingerprints().first();
        switch (damage) {
            case "empty" -> Files.writeString(file.getPath(), "");
            case "changed digit" ->
                Files.writeString(
                        file.getPath(),
                        Files.readString(file.getPath())
                                .replace(Long.toString(fingerprint), Long.toString(fingerprint ^ 1)));
            default -> Files.delete(file.getPath());
        }
        if (damage.equals("both files missing")) {
            Files.deleteIfExists(file.getPath().resolveSibling("revoked-tokens.checksum"));
        }
        for (int startCount = 0; startCount < 2; startCount++) {
            try (TokenStore store = openStore()) {
                store.getRecovery().onDiskStatus(DiskStatus.CURRENT);
                assertThat(store.addRevocations(createRevocations("while running"))
                                .join())
                        .isTrue();
                assertThat(requestData(store, "revoked")).hasMessageContaining(LOSS_MESSAGE);
            }
            file.addRevocations(createRevocations("while stopped"));
        }
    }

    @Test
    void nodeStoresNoRevocationInADirectoryThatReplacedItsOwn() throws IOException {
        storeCompleteList();
        Path dataDirectory = createConfig().dataDirectory();
        Path volume = Files.move(dataDirectory, directory.resolve("volume"));
        try (TokenStore store = openStore()) {
            Files.move(Files.createDirectories(dataDirectory), directory.resolve("mount-point"));
            Files.move(volume, dataDirectory);
            assertThat(store.addRevocations(createRevocations("later")).join()).isFalse();
        }
        assertThat(new RevocationFile(dataDirectory).readRevocations()).isEqualTo(REVOCATIONS);
    }

    @Test
    @Timeout(60)
    void wipedNodeAcceptsATokenThatIsAddedAfterItsStart() throws InterruptedException {
        try (TokenStore store = openStore()) {
            writeTokens("valid", "revoked", "added");
            while (presentToken(store, "added") != null) {
                Thread.sleep(20);
            }
            assertThat(presentToken(store, "revoked")).hasMessageContaining(LOSS_MESSAGE);
        }
    }

    @Test
    void restoredNodeRefusesTheRevokedTokensOfItsBackup() {
        assertRestoredNodeRefusesRevokedToken(REVOCATIONS);
    }

    @Test
    void restoreKeepsTheListThatWasCopiedFromTheLostCluster() throws IOException {
        new RevocationFile(Files.createDirectory(createConfig().dataDirectory())).writeRevocations(REVOCATIONS);
        assertRestoredNodeRefusesRevokedToken(Revocations.NONE);
    }

    @Test
    @ExpectedToFail("neither the backup, the disk nor the tokens file holds the revocation")
    void restoredNodeRefusesATokenThatWasRevokedAfterItsBackup() {
        assertRestoredNodeRefusesRevokedToken(Revocations.NONE);
    }

    @Test
    void restoredNodeServesOnlyStatusUntilAllPeersHaveReported() {
        restoreBackup(Revocations.NONE);
        for (int startCount = 0; startCount < 2; startCount++) {
            try (TokenStore store = openStore()) {
                store.getRecovery().onDiskStatus(DiskStatus.UNVERIFIED);
                receiveReports(store, 2, 3, 4);
                store.addRevocations(Revocations.NONE).join();
                assertThat(presentToken(store, "valid")).isNull();
                assertThat(requestData(store, "revoked")).hasMessageContaining(LOSS_MESSAGE);
            }
        }
        try (TokenStore store = openStore()) {
            receiveReports(store, 2, 3, 4, 5);
            store.addRevocations(REVOCATIONS).join();
            assertThat(requestData(store, "valid")).isNull();
        }
        try (TokenStore store = openStore()) {
            receiveReports(store, 2, 3);
            assertThat(requestData(store, "valid")).isNull();
            assertOnlyValidTokenIsAccepted(store);
        }
    }

    @Test
    void restoredNodeThatHasBeenCurrentNeedsOnlyAMajority() {
        restoreBackup(Revocations.NONE);
        try (TokenStore store = openStore()) {
            store.getRecovery().onDiskStatus(DiskStatus.CURRENT);
            assertThat(requestData(store, "valid")).hasMessageContaining(LOSS_MESSAGE);
            receiveReports(store, 2, 3);
            assertThat(requestData(store, "valid")).isNull();
            store.getRecovery().onDiskStatus(DiskStatus.UNVERIFIED);
            assertThat(requestData(store, "valid")).isNull();
        }
    }

    private void assertRestoredNodeRefusesRevokedToken(Revocations backupRevocations) {
        restoreBackup(backupRevocations);
        try (TokenStore store = openStore()) {
            assertOnlyValidTokenIsAccepted(store);
        }
    }

    private void restoreBackup(Revocations backupRevocations) {
        StorageProcess source = new StorageFixture(1).restartProcess();
        SnapshotDescriptor snapshot = source.createSnapshot(100);
        BackupFile backup = new BackupFile(directory.resolve("backup"));
        backup.writeBackup(
                new BackupHeader(
                        new UUID(1, 2),
                        64,
                        1 << 20,
                        snapshot,
                        null,
                        backupRevocations.fingerprints().asList()),
                offset -> source.awaitResult(
                        callback -> source.storage.getSnapshots().readChunk(snapshot.id(), offset, 300, callback)));

        NodeRestorer.restoreBackup(createConfig(), backup);
    }

    private void storeCompleteList() {
        NodeStorage.format(new LocalDisk(), createConfig());
        try (TokenStore store = openStore()) {
            receiveReports(store, 2);
            receiveReports(store, 3);
            assertThat(store.addRevocations(REVOCATIONS).join()).isTrue();
        }
    }

    private static void receiveReports(TokenStore store, int... nodeIds) {
        for (int nodeId : nodeIds) {
            store.getRecovery().onPeerReport(nodeId, DiskStatus.CURRENT, Generations.INITIAL);
        }
    }

    private static Revocations createRevocations(String token) {
        return Revocations.ofHashes(List.of(TokenEntry.hashToken(token)));
    }

    /** Returns the refusal of a recall, or null. */
    private static Throwable requestData(TokenStore store, String token) {
        return catchThrowable(() -> {
            ClientIdentity identity = new ClientIdentity(store);
            identity.presentToken(token);
            identity.checkAccess(new byte[] {'u'}, /* write= */ false);
        });
    }

    private static void assertOnlyValidTokenIsAccepted(TokenStore store) {
        assertThat(presentToken(store, "valid")).isNull();
        assertThat(presentToken(store, "revoked")).hasMessageContaining("was revoked");
    }

    /** Returns the refusal, or null. */
    private static Throwable presentToken(TokenStore store, String token) {
        return catchThrowable(() -> new ClientIdentity(store).presentToken(token));
    }

    private StorageConfig createConfig() {
        return new StorageConfig(
                directory.resolve("data"),
                directory.resolve("witness"),
                "test",
                1,
                SimulatedDisk.PARAMETERS,
                StorageLimits.DEFAULT);
    }

    private TokenStore openStore() {
        return openStore(5);
    }

    private TokenStore openStore(int initialNodeCount) {
        return new TokenStore(
                directory.resolve("tokens.json"),
                new RevocationFile(createConfig().dataDirectory()),
                initialNodeCount);
    }

    private void writeTokens(String... names) {
        TokenFile.writeTokens(
                directory.resolve("tokens.json"),
                Stream.of(names)
                        .map(name -> new TokenEntry(name, TokenEntry.hashToken(name), true, List.of(), List.of()))
                        .toList());
    }
}
