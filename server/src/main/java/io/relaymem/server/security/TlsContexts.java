package io.relaymem.server.security;

import com.google.common.base.Throwables;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.ReferenceCountUtil;
import io.relaymem.config.ConfigException;
import io.relaymem.config.PrivateFiles;
import io.relaymem.config.TlsConfig;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;

/** Creates TLS handlers from a node's certificate, key and certificate authorities. BoringSSL does the work. */
final class TlsContexts {
    private static final int SELF_TEST_ROUND_TRIPS = 4;
    private static final Pattern PEM_CERTIFICATE = Pattern.compile("BEGIN [^-]*CERTIFICATE-+([^-]+)-");

    /** Frees replaced contexts. Finalizers on each connection's engine instead would lengthen every collection after a burst. */
    private static final Cleaner CLEANER = Cleaner.create();

    private final SslContext serverContext;
    private final SslContext clientContext;
    private final Instant expiry;

    private TlsContexts(TlsConfig files, ClientAuth clientAuth) throws IOException, CertificateException {
        expiry = readExpiry(files);
        if (expiry.isBefore(Instant.now())) {
            throw new ConfigException("security.tls: certificate_file %s or its issuer expired at %s"
                    .formatted(files.certificateFile(), expiry));
        }
        File certificate = files.certificateFile().toFile();
        File key = files.keyFile().toFile();
        serverContext =
                buildContext(SslContextBuilder.forServer(certificate, key).clientAuth(clientAuth), files);
        clientContext = buildContext(
                SslContextBuilder.forClient().keyManager(certificate, key).endpointIdentificationAlgorithm("HTTPS"),
                files);
    }

    /** Throws {@link ConfigException} if {@code files} are unusable for {@code host}. */
    static TlsContexts loadFiles(TlsConfig files, String host, ClientAuth clientAuth) {
        if (!OpenSsl.isAvailable()) {
            throw new ConfigException(
                    "security.tls: cannot load BoringSSL, which needs glibc and a directory without noexec in -Dio.netty.native.workdir ("
                            + describeCauses(OpenSsl.unavailabilityCause()) + ")",
                    OpenSsl.unavailabilityCause());
        }
        PrivateFiles.requirePrivate("key_file", files.keyFile());
        try {
            TlsContexts tls = new TlsContexts(files, clientAuth);
            tls.runSelfTest(host);
            return tls;
        } catch (IOException | CertificateException | IllegalArgumentException | DecoderException e) {
            throw new ConfigException(
                    ("security.tls: certificate_file must match key_file, name host %s, be signed by ca_file, be valid now"
                                    + " and allow both server and client authentication (%s)")
                            .formatted(host, describeCauses(e)),
                    e);
        }
    }

    SslHandler createServerHandler() {
        try {
            return serverContext.newHandler(ByteBufAllocator.DEFAULT);
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    /** Returns a handler that presents this node's certificate, and requires one that names {@code host}. */
    SslHandler createClientHandler(String host) {
        try {
            return clientContext.newHandler(ByteBufAllocator.DEFAULT, host, /* peerPort= */ -1);
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    Instant getExpiry() {
        return expiry;
    }

    /** Of the authorities, only the chain's own counts, and of its renewals only the last. */
    private static Instant readExpiry(TlsConfig files) throws IOException, CertificateException {
        List<X509Certificate> chain = readCertificates(files.certificateFile());
        Optional<Instant> authorityExpiry = readCertificates(files.caFile()).stream()
                .filter(authority -> authority
                        .getSubjectX500Principal()
                        .equals(chain.getLast().getIssuerX500Principal()))
                .map(authority -> authority.getNotAfter().toInstant())
                .max(Comparator.naturalOrder());
        return Stream.concat(
                        chain.stream()
                                .map(certificate -> certificate.getNotAfter().toInstant()),
                        authorityExpiry.stream())
                .min(Comparator.naturalOrder())
                .orElseThrow();
    }

    /** Like Netty, it ignores anything between the certificates, such as a key or a byte-order mark. */
    private static List<X509Certificate> readCertificates(Path file) throws IOException, CertificateException {
        List<X509Certificate> certificates = new ArrayList<>();
        Matcher blocks = PEM_CERTIFICATE.matcher(Files.readString(file, StandardCharsets.ISO_8859_1));
        while (blocks.find()) {
            byte[] encoded = Base64.getMimeDecoder().decode(blocks.group(1));
            certificates.add((X509Certificate)
                    CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(encoded)));
        }
        if (certificates.isEmpty()) {
            throw new CertificateException(file + " holds no PEM certificate");
        }
        return certificates;
    }

    private SslContext buildContext(SslContextBuilder builder, TlsConfig files) throws SSLException {
        SslContext context = builder.sslProvider(SslProvider.OPENSSL_REFCNT)
                .protocols("TLSv1.3", "TLSv1.2")
                .trustManager(files.caFile().toFile())
                .build();
        CLEANER.register(this, () -> ReferenceCountUtil.release(context));
        return context;
    }

    /** A handshake with itself, in memory, finds at the start what every client and peer would reject later. */
    private void runSelfTest(String host) throws SSLException {
        SslHandler serverHandler = createServerHandler();
        EmbeddedChannel server = new EmbeddedChannel(serverHandler);
        EmbeddedChannel client = new EmbeddedChannel(createClientHandler(host));
        try {
            for (int round = 0; round < SELF_TEST_ROUND_TRIPS; round++) {
                transferOutput(client, server);
                transferOutput(server, client);
            }
            if (!serverHandler.handshakeFuture().isSuccess()) {
                throw new SSLException(
                        "the handshake did not finish",
                        serverHandler.handshakeFuture().cause());
            }
        } finally {
            client.finishAndReleaseAll();
            server.finishAndReleaseAll();
        }
    }

    private static void transferOutput(EmbeddedChannel source, EmbeddedChannel target) {
        for (Object bytes = source.readOutbound(); bytes != null; bytes = source.readOutbound()) {
            target.writeInbound(bytes);
        }
    }

    private static String describeCauses(Throwable error) {
        return Throwables.getCausalChain(error).stream()
                .filter(cause -> !(cause instanceof DecoderException))
                .map(Throwable::getMessage)
                .distinct()
                .collect(Collectors.joining(": "));
    }
}
