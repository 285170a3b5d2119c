package io.relaymem.server.security;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.relaymem.server.config.ConfigException;
import io.relaymem.server.config.PrivateFiles;
import io.relaymem.server.config.RecordFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The file in which a node stores its {@link Revocations}. Every failure is a {@link ConfigException}. */
public record RevocationFile(Path dataDirectory) {
    private static final int VERSION = 1;

    private record Content(
            int version,

            @JsonSetter(nulls = Nulls.FAIL, contentNulls = Nulls.FAIL)
            List<Long> fingerprints) {}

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

    /** Does not create the data directory, whose volume may not be mounted. */
    public void writeRevocations(Revocations revocations) {
        if (!Files.isDirectory(dataDirectory)) {
            throw new ConfigException("cannot write " + getPath() + ": data_dir does not exist");
        }
        Content content = new Content(VERSION, revocations.fingerprints().asList());
        PrivateFiles.writeText(
                getPath(), new ObjectMapper().valueToTree(content).toString() + "\n");
    }
}
