package io.relaymem.peers.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.bench.BenchException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A conda-forge package with the program {@code programName}, and the specifications of packages that are installed with it. */
public record CondaPackage(String name, String version, String programName, List<String> extensions) {
    public CondaPackage(String name, String version) {
        this(name, version, name, List.of());
    }

    /** Returns the path of the program. The first call installs it under the directory that the launcher names. */
    public Path installProgram() {
        Path prefix = Path.of(
                        System.getenv().getOrDefault("RELAYMEM_PEERS_DIRECTORY", "target/peers"), name + "-" + version)
                .toAbsolutePath();
        Path program = prefix.resolve("bin").resolve(programName);
        if (Files.isExecutable(program)) {
            return program;
        }
        String specification = name + "=" + version;
        try {
            List<String> command = new ArrayList<>(List.of(
                    "micromamba", "create", "-qy", "-p", prefix.toString(), "-c", "conda-forge", specification));
            command.addAll(extensions);
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            String output = new String(process.getInputStream().readAllBytes(), UTF_8);
            if (process.onExit().join().exitValue() != 0) {
                throw new BenchException("micromamba could not install " + specification + ": " + output.strip());
            }
            return program;
        } catch (IOException e) {
            throw new BenchException(
                    "installing " + specification + " requires micromamba on PATH: " + e.getMessage(), e);
        }
    }
}
