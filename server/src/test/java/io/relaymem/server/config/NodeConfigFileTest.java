package io.relaymem.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.config.ConfigException;
import io.relaymem.config.NodeConfig;
import io.relaymem.config.NodeConfigFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads configuration files as an operator would save them. */
class NodeConfigFileTest {
    private static final String MINIMAL = """
            {
              "version": 1, "cluster_name": "c1", "cluster_id": "0f8fad5b-d9cb-469f-a165-70867728950e",
              "secret_file": "secret", "data_dir": "data", "witness_dir": "witness", "node_id": 1,

              "nodes": [{"id": 1, "host": "127.0.0.1", "resp_port": 1, "http_port": 2, "peer_port": 3}],
              "settings": {"lease_ms": 500}
            }
            """;

    @TempDir
    private Path directory;

    @Test
    void readsAFileWithAByteOrderMarkAndCrlf() throws IOException {
        NodeConfig config = readText("\uFEFF" + MINIMAL.replace("\n", "\r\n"));
        assertThat(config.dataDir()).isEqualTo(directory.resolve("data"));
        assertThat(config.settings().leaseMs()).isEqualTo(500);
        assertThat(config.settings().dimension()).isEqualTo(64);

        NodeConfigFile.writeConfig(directory.resolve("copy.json"), config);
        assertThat(NodeConfigFile.readConfig(directory.resolve("copy.json"))).isEqualTo(config);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            lease_ms       | leese_ms           | unknown key "settings.leese_ms"
            data_dir       | dataDir            | unknown key "dataDir"
            peer_port      | pear_port          | unknown key "nodes[0].pear_port"
            "data"         | null               | data_dir is required
            "version": 1   | "version": 3       | version must be from 1 to 2, got 3
            "node_id": 1   | "node_id": 2       | node_id must be from 1 to 1, got 2
            "resp_port": 1 | "resp_port": 70000 | resp_port must be from 1 to 65535, got 70000
            500            | "soon"             | settings.lease_ms: expected an integer, got soon
            "127.0.0.1"    | 127.10             | nodes[0].host: expected a string
            "127.0.0.1"    | true               | nodes[0].host: expected a string
            500            | 500,               | line 6
            """)
    void namesTheBadKey(String original, String replacement, String expectedMessage) {
        assertThatThrownBy(() -> readText(MINIMAL.replace(original, replacement)))
                .isInstanceOf(ConfigException.class)
                .hasMessageContainingAll("node.json", expectedMessage);
    }

    @ParameterizedTest
    @CsvSource({"1, 4, 4", "72, 6, 4", "200, 16, 16", "20000, 16, 16"})
    void theLogFootprintFollowsMaxMemory(long maxMemoryMib, long snapshotMib, int segmentMib) throws IOException {
        NodeConfig config =
                readText(MINIMAL.replace("\"lease_ms\": 500", "\"max_memory_bytes\": " + (maxMemoryMib << 20)));

        assertThat(config.settings().snapshotMinBytes()).isEqualTo(snapshotMib << 20);
        assertThat(StorageConfigs.fromNodeConfig(config).limits().maxSegmentBytes())
                .isEqualTo(segmentMib << 20);
    }

    private NodeConfig readText(String text) throws IOException {
        return NodeConfigFile.readConfig(Files.writeString(directory.resolve("node.json"), text));
    }
}
