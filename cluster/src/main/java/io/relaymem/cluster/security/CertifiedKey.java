package io.relaymem.cluster.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.util.NetUtil;
import io.relaymem.admin.ClusterException;
import io.relaymem.config.HostNames;
import io.relaymem.config.PrivateFiles;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.CertException;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.operator.jcajce.JcaContentVerifierProviderBuilder;

/** A private key and its X.509 certificate, of a certificate authority or of a node. Bouncy Castle builds both. */
record CertifiedKey(X509CertificateHolder certificate, PrivateKey key) {
    private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(3_650);

    private static final Duration MAX_CLOCK_SKEW = Duration.ofHours(1);

    /** With the backdating, the longest validity that macOS accepts for a server certificate. */
    static final Duration NODE_VALIDITY = Duration.ofDays(825).minus(MAX_CLOCK_SKEW);

    private static final int SERIAL_NUMBER_BITS = 127;
    private static final Pattern DNS_NAME = Pattern.compile("(\\*\\.)?[A-Za-z0-9._-]{1,253}");

    static CertifiedKey createAuthority() {
        try {
            KeyPair keys = generateKeys();
            // A unique name, so that one trust store can hold several of these authorities.
            X500Name name = new X500Name("CN=relaymem CA " + UUID.randomUUID());
            X509v3CertificateBuilder builder = createBuilder(
                            name, name, keys, Instant.now().plus(AUTHORITY_VALIDITY))
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
            return new CertifiedKey(signCertificate(builder, keys.getPrivate()), keys.getPrivate());
        } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
            throw new ClusterException("cannot create a certificate authority: " + e, e);
        }
    }

    static CertifiedKey readFiles(Path certificateFile, Path keyFile) {
        try {
            PrivateKey key = new JcaPEMKeyConverter()
                    .getPrivateKey(readPem(keyFile, PrivateKeyInfo.class, "PKCS #8 key")
                            .getFirst());
            // During a rotation, the file lists two authorities.
            return readCertificates(certificateFile).stream()
                    .map(certificate -> new CertifiedKey(certificate, key))
                    .filter(CertifiedKey::hasMatchingKey)
                    .findFirst()
                    .orElseThrow(
                            () -> new ClusterException("no certificate in " + certificateFile + " matches " + keyFile));
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("read " + certificateFile + " and its key", e);
        }
    }

    static List<X509CertificateHolder> readCertificates(Path file) {
        try {
            return readPem(file, X509CertificateHolder.class, "certificate");
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("read " + file, e);
        }
    }

    /** Returns a new key that this authority certifies for {@code hosts}, both as a TLS server and as a TLS client. */
    CertifiedKey issueCertificate(List<String> hosts, Instant expiry) {
        GeneralNames names =
                new GeneralNames(hosts.stream().map(CertifiedKey::encodeHost).toArray(GeneralName[]::new));
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        try {
            KeyPair keys = generateKeys();
            AuthorityKeyIdentifier authorityId =
                    new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo());
            X509v3CertificateBuilder builder = createBuilder(
                            certificate.getSubject(), new X500Name("CN=relaymem node"), keys, expiry)
                    .addExtension(Extension.authorityKeyIdentifier, false, authorityId)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                    .addExtension(Extension.subjectAlternativeName, false, names);
            return new CertifiedKey(signCertificate(builder, key), keys.getPrivate());
        } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
            throw new ClusterException("cannot issue a certificate for " + hosts + ": " + e, e);
        }
    }

    /** Writes the key first, so that a certificate never exists without it. */
    void writeFiles(Path certificateFile, Path keyFile) {
        try {
            writePem(keyFile, List.of(new JcaPKCS8Generator(key, null)));
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("write " + keyFile, e);
        }
        writeCertificates(certificateFile, List.of(certificate));
    }

    static void writeCertificates(Path file, List<X509CertificateHolder> certificates) {
        try {
            writePem(file, certificates);
            Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("write " + file, e);
        }
    }

    private boolean hasMatchingKey() {
        try {
            return signCertificate(new X509v3CertificateBuilder(certificate), key)
                    .isSignatureValid(new JcaContentVerifierProviderBuilder().build(certificate));
        } catch (CertException | GeneralSecurityException | OperatorCreationException _) {
            // The certificate or the key is of another algorithm.
            return false;
        }
    }

    private static KeyPair generateKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder createBuilder(
            X500Name issuer, X500Name subject, KeyPair keys, Instant expiry)
            throws IOException, GeneralSecurityException {
        Instant start = Instant.now().minus(MAX_CLOCK_SKEW);
        BigInteger serialNumber = new BigInteger(SERIAL_NUMBER_BITS, new SecureRandom());
        return new JcaX509v3CertificateBuilder(
                        issuer, serialNumber, Date.from(start), Date.from(expiry), subject, keys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
    }

    private static X509CertificateHolder signCertificate(X509v3CertificateBuilder builder, PrivateKey issuerKey)
            throws OperatorCreationException {
        return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey));
    }

    private static GeneralName encodeHost(String host) {
        if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
            return new GeneralName(GeneralName.iPAddress, host);
        }
        if (!DNS_NAME.matcher(host).matches()) {
            throw new ClusterException("hosts must be host names or IP addresses, got '" + host + "'");
        }
        return new GeneralName(GeneralName.dNSName, HostNames.removeFinalDot(host));
    }

    private static <T> List<T> readPem(Path file, Class<T> type, String description) throws IOException {
        try (PEMParser parser =
                new PEMParser(new StringReader(new String(Files.readAllBytes(file), UTF_8).replace("\uFEFF", "")))) {
            List<T> values = new ArrayList<>();
            for (Object value = parser.readObject(); value != null; value = parser.readObject()) {
                if (type.isInstance(value)) {
                    values.add(type.cast(value));
                }
            }
            if (values.isEmpty()) {
                throw new ClusterException(file + " must hold a " + description + " in PEM format");
            }
            return values;
        }
    }

    private static void writePem(Path file, List<?> values) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            for (Object value : values) {
                writer.writeObject(value);
            }
        }
        PrivateFiles.writeText(file, text.toString());
    }
}
