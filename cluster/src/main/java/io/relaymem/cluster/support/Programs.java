package io.relaymem.cluster.support;

import io.relaymem.admin.ClusterException;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Runs short external programs. */
public final class Programs {
    private Programs() {}

    /** Waits for {@code command}, and throws {@link ClusterException} with its output unless its exit status is 0. */
    public static void runProgram(List<String> command) {
        try {
            Process process = new ProcessBuilder(command)
                    .redirectInput(new File("/dev/null"))
                    .redirectErrorStream(true)
                    .start();
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            if (process.waitFor() != 0) {
                throw new ClusterException("`%s` exited with status %d: %s"
                        .formatted(String.join(" ", command), process.exitValue(), output.strip()));
            }
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("run " + command.getFirst(), e);
        } catch (InterruptedException e) {
            throw ClusterException.fromInterrupt(e);
        }
    }
}
