package io.relaymem.cluster.security;

import io.relaymem.admin.ClusterException;
import io.relaymem.admin.local.CredentialFiles;
import io.relaymem.config.PathChecks;
import io.relaymem.config.PrivateFiles;
import io.relaymem.config.TlsConfig;
import io.relaymem.server.security.TokenEntry;
import io.relaymem.server.security.TokenFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import org.bouncycastle.cert.X509CertificateHolder;

/** The tokens and the certificate authority of a cluster or a fleet. Existing files are kept. */
public record SecurityDirectory(Path root) {
    private static final int CLUSTER_SECRET_BYTES = 32;
    private static final String OPERATOR_TOKEN_NAME = "operator";
    private static final String CA_KEY_FILE_NAME = "ca.key";
    private static final TlsConfig NODE_FILES =
            new TlsConfig(Path.of("node.pem"), Path.of("node.key"), Path.of(CredentialFiles.CA_FILE_NAME));

    /** Returns the directory that belongs to the cluster or fleet in {@code parent}. */
    public static SecurityDirectory resolveIn(Path parent) {
        return new SecurityDirectory(CredentialFiles.resolveIn(parent).root());
    }

    /** Returns the content of a new cluster's secret file. */
    public static String generateClusterSecret() {
        byte[] secret = new byte[CLUSTER_SECRET_BYTES];
        new SecureRandom().nextBytes(secret);
        return HexFormat.of().formatHex(secret) + "\n";
    }

    /** Returns the file of token hashes that nodes read. */
    public Path getTokensFile() {
        return root.resolve("tokens.json");
    }

    public Path getOperatorTokenFile() {
        return new CredentialFiles(root).getOperatorTokenFile();
    }

    public Path getCaFile() {
        return new CredentialFiles(root).getCaFile();
    }

    /** Creates the tokens file with one operator token, unless it exists. */
    public void createTokens() {
        if (!PathChecks.isPresent(getTokensFile())) {
            requireAbsent(getOperatorTokenFile(), getTokensFile());
            String token = TokenFileEditor.generateToken();
            PrivateFiles.writeText(getOperatorTokenFile(), token + "\n");
            TokenFile.writeTokens(
                    getTokensFile(),
                    List.of(new TokenEntry(
                            OPERATOR_TOKEN_NAME, TokenEntry.hashToken(token), true, List.of(), List.of())));
        }
    }

    /**
     * Writes a new key, its certificate for {@code hosts}, and the authority's certificate to {@code outputDirectory},
     * and returns their relative paths. Creates the authority if it is absent. An existing {@code ca.pem} that lists the
     * authority is kept, because during a rotation it also lists another.
     */
    public TlsConfig issueCertificate(List<String> hosts, Path outputDirectory) {
        return issueCertificate(hosts, outputDirectory, Instant.now().plus(CertifiedKey.NODE_VALIDITY));
    }

    /** The same, for a certificate that is valid until {@code expiry}. */
    public TlsConfig issueCertificate(List<String> hosts, Path outputDirectory, Instant expiry) {
        requireNoOtherAuthority(outputDirectory);
        CertifiedKey authority = openAuthority();
        Path outputCaFile = outputDirectory.resolve(NODE_FILES.caFile());
        List<X509CertificateHolder> trusted =
                PathChecks.isPresent(outputCaFile) ? CertifiedKey.readCertificates(outputCaFile) : List.of();
        boolean isTrusted = trusted.contains(authority.certificate());
        if (!isTrusted && trusted.size() > 1) {
            throw new ClusterException("%s lists %d authorities, but not that of %s; add it on every node first"
                    .formatted(outputCaFile, trusted.size(), root));
        }
        authority
                .issueCertificate(hosts, expiry)
                .writeFiles(
                        outputDirectory.resolve(NODE_FILES.certificateFile()),
                        outputDirectory.resolve(NODE_FILES.keyFile()));
        if (!isTrusted) {
            CertifiedKey.writeCertificates(outputCaFile, CertifiedKey.readCertificates(getCaFile()));
        }
        return NODE_FILES;
    }

    /** A mistyped directory must replace neither a node's files by those of a new authority, nor another authority. */
    private void requireNoOtherAuthority(Path outputDirectory) {
        Path outputCaFile = outputDirectory.resolve(NODE_FILES.caFile());
        if (!PathChecks.isPresent(getCaFile())) {
            requireAbsent(outputCaFile, getCaFile());
            requireAbsent(outputDirectory.resolve(NODE_FILES.keyFile()), getCaFile());
        }
        try {
            if (PathChecks.isPresent(outputCaFile)
                    && PathChecks.isPresent(outputDirectory.resolve(CA_KEY_FILE_NAME))
                    && !Files.isSameFile(outputDirectory, root)) {
                throw new ClusterException(
                        outputDirectory + " holds another certificate authority; use another output directory");
            }
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("read " + outputDirectory, e);
        }
    }

    private static void requireAbsent(Path file, Path missingFile) {
        if (PathChecks.isPresent(file)) {
            throw new ClusterException(
                    file + " exists, but " + missingFile + " is missing; restore that file, or use another directory");
        }
    }

    private CertifiedKey openAuthority() {
        Path keyFile = root.resolve(CA_KEY_FILE_NAME);
        if (!PathChecks.isPresent(getCaFile())) {
            requireAbsent(keyFile, getCaFile());
            CertifiedKey.createAuthority().writeFiles(getCaFile(), keyFile);
        }
        return CertifiedKey.readFiles(getCaFile(), keyFile);
    }
}
