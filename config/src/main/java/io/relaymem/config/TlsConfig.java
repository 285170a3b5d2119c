package io.relaymem.config;

import java.nio.file.Path;

/**
 * The PEM files of a node.
 *
 * @param certificateFile the certificate that clients and peers see, followed by any intermediate certificates
 * @param keyFile the certificate's unencrypted PKCS #8 private key
 * @param caFile the certificate authorities that sign the certificates of this node and its peers
 */
public record TlsConfig(Path certificateFile, Path keyFile, Path caFile) {
    public TlsConfig {
        ConfigChecks.requireValue("certificate_file", certificateFile);
        ConfigChecks.requireValue("key_file", keyFile);
        ConfigChecks.requireValue("ca_file", caFile);
    }

    TlsConfig resolvePaths(Path directory) {
        return new TlsConfig(directory.resolve(certificateFile), directory.resolve(keyFile), directory.resolve(caFile));
    }
}
