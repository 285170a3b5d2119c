package io.relaymem.server.peer;

import io.relaymem.config.ConfigException;
import io.relaymem.config.PrivateFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The secret that all nodes of a cluster share. It never leaves the node; peers exchange HMACs. Not thread-safe. */
public final class ClusterSecret {
    private static final String ALGORITHM = "HmacSHA256";
    private static final int MIN_LENGTH = 16;

    private final Mac mac;

    private ClusterSecret(Mac mac) {
        this.mac = mac;
    }

    /** Reads the text of {@code file}, without a byte-order mark and surrounding white space. */
    public static ClusterSecret readSecret(Path file) {
        PrivateFiles.requirePrivate("secret_file", file);
        try {
            String secret = Files.readString(file).replace("\uFEFF", "").strip();
            if (secret.length() < MIN_LENGTH) {
                throw new ConfigException(
                        "secret_file %s must hold at least %d characters".formatted(file, MIN_LENGTH));
            }
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(secret.getBytes(StandardCharsets.UTF_8), ALGORITHM));
            return new ClusterSecret(mac);
        } catch (IOException | GeneralSecurityException e) {
            throw new ConfigException("cannot read secret_file %s as UTF-8 text: %s".formatted(file, e), e);
        }
    }

    /** The hellos hold both nonces and differ in their sender, so a proof can be neither replayed nor reflected. */
    public byte[] computeProof(byte[] proverHello, byte[] verifierHello) {
        mac.update(proverHello);
        return mac.doFinal(verifierHello);
    }
}
