package io.relaymem.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.admin.support.Polling;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.cli.support.ShortWarmup;
import io.relaymem.cli.support.TmpfsDirectoryFactory;
import io.relaymem.cluster.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A fleet with TLS whose host names end in a dot, and resolve through a hosts file. */
@ShortWarmup
class AbsoluteHostNameTest {
    private static final List<String> HOSTS = List.of("a.test.", "b.test.", "c.test.");

    private final List<Process> processes = new ArrayList<>();

    @TempDir
    private Path directory;

    @TempDir(factory = TmpfsDirectoryFactory.class)
    Path witnessDirectory;

    @AfterEach
    void stopNodes() {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
    }

    @Test
    void nodesStartAndFleetStatusReachesThem() throws IOException {
        Files.writeString(
                directory.resolve("dns"),
                "127.0.0.1 a.test. a.test\n127.0.0.2 b.test. b.test\n127.0.0.3 c.test. c.test\n");
        Path output = directory.resolve("out");
        Commands.runCommand(
                        "fleet",
                        "configure",
                        "--hosts=" + Files.write(directory.resolve("hosts.txt"), HOSTS),
                        "--output=" + output,
                        "--nodes=3",
                        "--base-port=" + FreePorts.findBasePort())
                .requireOutput();
        List<Path> configFiles = HOSTS.stream()
                .map(host -> output.resolve("hosts", host, "node.json"))
                .toList();
        for (Path file : configFiles) {
            Files.writeString(
                    file,
                    Files.readString(file)
                            .replace("/var/lib/relaymem/", "")
                            .replace("/dev/shm/", witnessDirectory + "/"));
            ProgramResult.runProgram(prepareCommand("fleet", "init-node", "--config", file))
                    .requireOutput();
        }
        for (Path file : configFiles) {
            processes.add(prepareCommand("node", "--config", file)
                    .redirectErrorStream(true)
                    .redirectOutput(file.resolveSibling("log").toFile())
                    .start());
        }
        Path caFile = Files.writeString(
                directory.resolve("latin-1.pem"),
                "# Zürich\n" + Files.readString(output.resolve("security/ca.pem")),
                ISO_8859_1);
        ProcessBuilder status = prepareCommand(
                "fleet",
                "status",
                "--fleet=" + output.resolve("fleet.json"),
                "--token-file=" + output.resolve("security/operator.token"),
                "--ca-file=" + caFile);

        Polling.pollUntil(
                ClusterFixture.TIMEOUT,
                () -> ProgramResult.runProgram(status).output().contains("0 with problems"));

        assertThat(ProgramResult.runProgram(status).requireOutput()).contains("3/3");
    }

    private ProcessBuilder prepareCommand(Object... arguments) {
        ProcessBuilder builder = new ProcessBuilder(new ArrayList<>(Commands.buildJavaCommand(arguments)));
        builder.command().add(1, "-Djdk.net.hosts.file=" + directory.resolve("dns"));
        return builder;
    }
}
