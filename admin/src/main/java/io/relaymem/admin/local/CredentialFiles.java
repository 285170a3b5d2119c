package io.relaymem.admin.local;

import java.nio.file.Path;

/** The files with which an operator connects to a cluster or a fleet. */
public record CredentialFiles(Path root) {
    public static final String CA_FILE_NAME = "ca.pem";

    /** Returns the files of the cluster or fleet in {@code parent}. */
    public static CredentialFiles resolveIn(Path parent) {
        return new CredentialFiles(parent.resolve("security"));
    }

    public Path getOperatorTokenFile() {
        return root.resolve("operator.token");
    }

    public Path getCaFile() {
        return root.resolve(CA_FILE_NAME);
    }
}
