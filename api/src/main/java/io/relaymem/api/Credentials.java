package io.relaymem.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * What a client needs to use a secured cluster.
 *
 * @param token the access token, or null if the cluster requires none
 * @param tlsContext verifies the nodes' certificates, or is null for plain TCP
 * @param tokenFile the file from which the token was read, if any
 */
public record Credentials(
        @Nullable String token,
        @Nullable SSLContext tlsContext,
        @Nullable Path tokenFile) {
    public static final Credentials NONE = new Credentials(null, null);

    private static final int MAX_TOKEN_LENGTH = 1_024;

    public Credentials {
        // The token becomes an HTTP header. The message must not quote it.
        if (token != null && (token.length() > MAX_TOKEN_LENGTH || !token.matches("\\p{Graph}+"))) {
            throw new IllegalArgumentException(
                    "the token must be 1 to " + MAX_TOKEN_LENGTH + " printable ASCII characters without spaces");
        }
    }

    public Credentials(@Nullable String token, @Nullable SSLContext tlsContext) {
        this(token, tlsContext, null);
    }

    public Credentials withToken(String newToken) {
        return new Credentials(newToken, tlsContext);
    }

    /** Uses the text of {@code file} as the token, without a byte-order mark and surrounding white space. */
    public Credentials withTokenFile(Path file) {
        try (InputStream input = Files.newInputStream(file)) {
            return new Credentials(
                    new String(input.readNBytes(2 * MAX_TOKEN_LENGTH), UTF_8)
                            .replace("\uFEFF", "")
                            .strip(),
                    tlsContext,
                    file);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the token file: " + e, e);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
        }
    }

    /** Returns the present content of the token's file. If that is a pipe, missing or invalid, returns the initial token. */
    public @Nullable String readCurrentToken() {
        try {
            return tokenFile != null && Files.isRegularFile(tokenFile) ? withTokenFile(tokenFile).token : token;
        } catch (UncheckedIOException | IllegalArgumentException _) {
            return token;
        }
    }

    /** Uses TLS, and trusts only the certificate authorities in the PEM file {@code file}. */
    public Credentials withCaFile(Path file) {
        try {
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(readTrustStore(file));
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return new Credentials(token, context, tokenFile);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the CA file: " + e, e);
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException("the CA file " + file + " must hold PEM certificates", e);
        }
    }

    /** Returns the parameters with which a TLS client requires that the certificate names the host that it dialed. */
    public static SSLParameters createTlsParameters() {
        SSLParameters parameters = new SSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        return parameters;
    }

    /** Omits the token, which must not reach logs. */
    @Override
    public String toString() {
        return "Credentials[hasToken=%b, usesTls=%b]".formatted(token != null, tlsContext != null);
    }

    private static KeyStore readTrustStore(Path file) throws IOException, GeneralSecurityException {
        byte[] pem = new String(Files.readAllBytes(file), UTF_8)
                .replace("\uFEFF", "")
                .getBytes(UTF_8);
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        for (Certificate certificate :
                CertificateFactory.getInstance("X.509").generateCertificates(new ByteArrayInputStream(pem))) {
            store.setCertificateEntry("ca" + store.size(), certificate);
        }
        if (store.size() == 0) {
            throw new CertificateException("the file is empty");
        }
        return store;
    }
}
