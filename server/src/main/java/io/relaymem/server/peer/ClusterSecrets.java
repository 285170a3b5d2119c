package io.relaymem.server.peer;

import com.google.common.primitives.Bytes;
import io.relaymem.server.config.ReloadedValue;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;

/**
 * The secret in a node's {@code secret_file} and, during a rotation, that in the file with the suffix {@code .next}. Two
 * nodes accept each other if they share one.
 */
final class ClusterSecrets {
    private final ReloadedValue<List<ClusterSecret>> secrets;

    ClusterSecrets(Path secretFile) {
        Path nextFile = secretFile.resolveSibling(secretFile.getFileName() + ".next");
        secrets = new ReloadedValue<>(
                List.of(secretFile, nextFile),
                () -> Files.exists(nextFile)
                        ? List.of(ClusterSecret.readSecret(secretFile), ClusterSecret.readSecret(nextFile))
                        : List.of(ClusterSecret.readSecret(secretFile)));
    }

    /** Returns the concatenated proofs of all secrets. */
    byte[] computeProofs(byte[] proverHello, byte[] verifierHello) {
        return Bytes.concat(secrets.getValue().stream()
                .map(secret -> secret.computeProof(proverHello, verifierHello))
                .toArray(byte[][]::new));
    }

    boolean acceptsAnyProof(byte[] proofs, byte[] proverHello, byte[] verifierHello) {
        boolean isAccepted = false;
        for (ClusterSecret secret : secrets.getValue()) {
            byte[] expected = secret.computeProof(proverHello, verifierHello);
            for (int end = expected.length; end <= proofs.length; end += expected.length) {
                isAccepted |= MessageDigest.isEqual(Arrays.copyOfRange(proofs, end - expected.length, end), expected);
            }
        }
        return isAccepted;
    }

    void reloadIfChanged() {
        secrets.reloadIfChanged();
    }

    boolean hasReloadFailed() {
        return secrets.hasReloadFailed();
    }
}
