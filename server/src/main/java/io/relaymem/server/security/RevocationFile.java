package io.relaymem.server.security;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.hash.Hashing;
import io.relaymem.config.ConfigException;
import io.relaymem.config.PrivateFiles;
import io.relaymem.config.RecordFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/**
 * The file in which a node stores its {@link Revocations}, and a checksum that is written only for a complete list. The
 * checksum has its own file, so that it reveals the loss of the list. Every failure is a {@link ConfigException}.
 */
public record RevocationFile(Path dataDirectory) {
    private static final int VERSION = 1;

    private record Content(
            int version,

            @JsonSetter(nulls = Nulls.FAIL, contentNulls = Nulls.FAIL)
            List<Long> fingerprints) {}

    /** The result of comparing a list with the checksum. */
    public enum Integrity {
        INTACT,
        /** There is no checksum: the directory is new, or was written by an earlier release. */
        UNVERIFIED,
        DAMAGED
    }

    public Path getPath() {
        return dataDirectory.resolve("revoked-tokens.json");
    }

    public Revocations readRevocations() {
        if (Files.notExists(getPath())) {
            return Revocations.NONE;
        }
        Content content = RecordFiles.readRecord(
                getPath(), Content.class, tree -> RecordFiles.checkVersion(getPath(), tree, VERSION));
        return Revocations.ofFingerprints(content.fingerprints().stream());
    }

    public Integrity checkIntegrity(Revocations revocations) {
        try {
            byte[] expected = formatChecksum(revocations).getBytes(StandardCharsets.US_ASCII);
            return Arrays.equals(Files.readAllBytes(getChecksumPath()), expected)
                    ? Integrity.INTACT
                    : Integrity.DAMAGED;
        } catch (NoSuchFileException _) {
            return Integrity.UNVERIFIED;
        } catch (IOException e) {
            throw new ConfigException("cannot read %s: %s".formatted(getChecksumPath(), e), e);
        }
    }

    /** Adds revocations to the list of a stopped node. A list that was not intact does not become so. */
    public void addRevocations(Revocations added) {
        Revocations stored = readRevocations();
        Revocations merged = stored.merge(added);
        writeRevocations(merged);
        if (checkIntegrity(stored) == Integrity.INTACT) {
            writeChecksum(merged);
        }
    }

    /** Does not create the data directory, whose volume may not be mounted. */
    public void writeRevocations(Revocations revocations) {
        if (!Files.isDirectory(dataDirectory)) {
            throw new ConfigException("cannot write " + getPath() + ": data_dir does not exist");
        }
        Content content = new Content(VERSION, revocations.fingerprints().asList());
        PrivateFiles.writeText(
                getPath(), new ObjectMapper().valueToTree(content).toString() + "\n");
    }

    /** Declares that {@code revocations}, which were just written, include all that the directory ever held. */
    void writeChecksum(Revocations revocations) {
        PrivateFiles.writeText(getChecksumPath(), formatChecksum(revocations));
    }

    private Path getChecksumPath() {
        return dataDirectory.resolve("revoked-tokens.checksum");
    }

    private static String formatChecksum(Revocations revocations) {
        return Hashing.sha256().hashBytes(revocations.encode()) + "\n";
    }
}
