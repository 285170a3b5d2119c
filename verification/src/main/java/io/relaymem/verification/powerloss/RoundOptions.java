package io.relaymem.verification.powerloss;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The options that both power-loss commands share. */
final class RoundOptions {
    @Option(
            names = "--dir",
            required = true,
            paramLabel = "D",
            description = "The cluster's directory, on the storage that loses power.")
    Path directory = Path.of("");

    @Option(
            names = "--history",
            required = true,
            paramLabel = "FILE",
            description = "The history, on storage that keeps every write.")
    Path historyFile = Path.of("");

    @Option(names = "--keep-witnesses", description = "Keep the witness files on tmpfs, which a reboot would remove.")
    boolean keepsWitnesses;
}
