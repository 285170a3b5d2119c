package io.relaymem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.cli.option.ByteSizeConverter;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.cluster.FreePorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bad input gets one line that names the cause, and changes nothing. */
class CommandErrorTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final Path directory = fixture.getDirectory();

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            clustr                                           | cluster, compact
            migrate stat                                     | start, status
            cluster up --dir DIR --node 3                    | did you mean --nodes
            cluster up --dir DIR --phase shadwo              | expected legacy, shadow, raft or finalized
            remember --dir DIR u1 m1 -cold                   | put -- before
            forget --dir DIR u1 -hX3kP                       | put -- before
            remember --dir DIR u1 m1 -h                      | put -- before
            forget --dir DIR u1 --help                       | cannot be combined with positional arguments
            remember --dir DIR M\uFFFDller m1 tea            | argument 4 is not valid UTF-8
            token add --dir DIR --name a --write \uFFFD/     | argument 8 is not valid UTF-8
            backup verify --file absent                      | absent (No such file or directory)
            fleet configure --hosts absent --output DIR      | absent (No such file or directory)
            migrate check --dir DIR --token-file absent      | token file: absent (No such file or directory)
            cluster                                          | start-node
            cluster up                                       | --dir
            cluster up --dir DIR --nodes 4                   | nodes must be 3, 5 or 7, got 4
            cluster up --dir DIR --base-port 65500           | base-port must be 1 to 65436, got 65500
            cluster up --dir DIR --hosts 127.0.0.1,127.0.0.2 | hosts must have 1 or 5 addresses, got 2
            cluster up --dir DIR --hosts 127.0.0.300         | got '127.0.0.300'
            cluster up --dir DIR --phase sealing             | got sealing
            cluster up --dir DIR --max-memory 200x           | expected a size such as
            cluster up --dir DIR --lease-ms 0                | lease_ms must be from
            cluster up --dir DIR --dimension 0               | dimension must be from
            cluster status --dir DIR                         | has no cluster
            cluster down --dir DIR                           | has no cluster
            migrate start                                    | --endpoint
            migrate start --endpoint 127.0.0.1               | HOST:PORT
            recover declare-current --dir DIR                | --node
            """)
    void invalidCommandNamesItsCause(String command, String expectedMessage) {
        Object[] arguments = Arrays.stream(command.split(" "))
                .map(word -> word.equals("DIR") ? directory : word)
                .toArray();

        Commands.assertOneLineError(Commands.runCommand(arguments), expectedMessage);
        assertThat(directory.resolve("node1")).doesNotExist();
    }

    @ParameterizedTest
    @CsvSource({"512,512", "64k,65536", "200m,209715200", "200MB,209715200", "1.5GiB,1610612736"})
    void sizesUseBinaryUnits(String text, long expectedBytes) {
        assertThat(new ByteSizeConverter().convert(text)).isEqualTo(expectedBytes);
    }

    @Test
    void busyPortIsNamedBeforeAnythingIsCreated() throws IOException {
        int basePort = FreePorts.findBasePort();
        try (ServerSocket busySocket = new ServerSocket(basePort + 3, 1, InetAddress.getLoopbackAddress())) {
            Commands.assertOneLineError(
                    runClusterUp(basePort), "127.0.0.1:" + busySocket.getLocalPort(), "--base-port");
        }
        assertThat(directory.resolve("node1")).doesNotExist();
    }

    @Test
    void existingNodeDirectoryIsNeverFormatted() throws IOException {
        Path dataDirectory = Files.createDirectories(directory.resolve("node2/data"));

        Commands.assertOneLineError(runClusterUp(FreePorts.findBasePort()), "node2 exists", "options.json");
        assertThat(dataDirectory).isEmptyDirectory();
    }

    private ProgramResult runClusterUp(int basePort) {
        return Commands.runCommand("cluster", "up", "--dir", directory, "--base-port", basePort);
    }
}
