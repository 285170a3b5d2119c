package io.relaymem.cli.upgrade;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.cluster.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import org.apache.commons.io.FileUtils;

/** The files that a release wrote, in an archive under {@code src/test/fixtures}. */
public final class ReleaseFixture {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final Pattern PORT = Pattern.compile("(_port\" ?: )(\\d+)");

    private ReleaseFixture() {}

    /** Returns the release's answers. */
    public static JsonNode extractArchive(String release, String phase, Path directory) throws IOException {
        Files.createDirectories(directory);
        String file = "src/test/fixtures/" + release + "-" + phase + ".tar.gz";
        ProgramResult.runProgram(new ProcessBuilder("tar", "--no-same-owner", "-xzf", file, "-C", directory.toString()))
                .requireOutput();
        return MAPPER.readTree(directory.resolve("expected.json").toFile());
    }

    /** Moves the stopped cluster to {@code clusterDirectory}, with free ports and a witness directory of its own. */
    public static void installCluster(Path archiveDirectory, Path clusterDirectory) throws IOException {
        Files.move(archiveDirectory.resolve("cluster"), clusterDirectory);
        int basePort = FreePorts.findBasePort();
        String originalWitnessDirectory = MAPPER.readTree(
                        clusterDirectory.resolve("node1/config.json").toFile())
                .required("witness_dir")
                .asText();
        // Tests that run at once may use the same fixture.
        Path witnessDirectory = Path.of(originalWitnessDirectory + "-" + UUID.randomUUID());
        for (String name : List.of(
                "options.json", "cluster.json", "node1/config.json", "node2/config.json", "node3/config.json")) {
            Path file = clusterDirectory.resolve(name);
            Files.writeString(
                    file,
                    PORT.matcher(Files.readString(file).replace(originalWitnessDirectory, witnessDirectory.toString()))
                            .replaceAll(match -> match.group(1) + (basePort + Integer.parseInt(match.group(2)) % 100)));
        }
        FileUtils.moveDirectory(archiveDirectory.resolve("witness").toFile(), witnessDirectory.toFile());
        // A clock anchor holds the uptime of the boot that wrote the fixture, which is unrelated to this machine's.
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            Files.deleteIfExists(witnessDirectory.resolve("node-" + nodeId + ".clock"));
        }
    }
}
