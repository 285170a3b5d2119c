package io.relaymem.cli.security;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.cli.output.ReportOutput;
import io.relaymem.cluster.security.SecurityDirectory;
import io.relaymem.config.TlsConfig;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code relaymem certificate}. */
@SuppressWarnings("NullAway.Init")
@Command(
        name = "certificate",
        description = "Issues a node's TLS key and certificate from a private certificate authority.",
        sortOptions = false)
public final class CertificateCommand implements Runnable {
    @Option(
            names = "--ca-dir",
            paramLabel = "DIRECTORY",
            required = true,
            description = "Holds the authority's ca.pem and ca.key, which are created if absent.")
    private Path authorityDirectory;

    @Option(
            names = "--hosts",
            paramLabel = "HOST",
            required = true,
            split = "\\s*,\\s*",
            splitSynopsisLabel = ",",
            description = "The node's host, and any other name or address under which clients reach it.")
    private List<String> hosts;

    @Option(
            names = "--output",
            paramLabel = "DIRECTORY",
            required = true,
            description =
                    "Receives node.pem, node.key and ca.pem, replacing earlier ones. A ca.pem that lists the authority is kept.")
    private Path outputDirectory;

    @Mixin
    private ReportOutput output = new ReportOutput();

    @Override
    public void run() {
        TlsConfig files = new SecurityDirectory(authorityDirectory).issueCertificate(hosts, outputDirectory);
        ObjectNode paths = JsonNodeFactory.instance
                .objectNode()
                .put("certificate_file", resolvePath(files.certificateFile()))
                .put("key_file", resolvePath(files.keyFile()))
                .put("ca_file", resolvePath(files.caFile()));
        output.printReport(paths, "Set security.tls in the node's configuration to " + paths.toPrettyString());
    }

    private String resolvePath(Path file) {
        return outputDirectory.resolve(file).toAbsolutePath().toString();
    }
}
