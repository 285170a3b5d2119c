package io.relaymem.engine;

import static io.relaymem.engine.Requests.createRemember;
import static io.relaymem.engine.Requests.toBytes;
import static io.relaymem.engine.Requests.toTags;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.Limits;
import io.relaymem.api.Operation;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The heap that a batch of updates needs does not grow with the memories that it rewrites. */
final class UpdateBatchTest {
    @Test
    void rewritesMoreBytesThanTheHeapHolds(@TempDir Path directory) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(argument -> argument.startsWith("--"))
                .forEach(command::add);
        command.addAll(
                List.of("-Xmx32m", "-cp", System.getProperty("java.class.path"), UpdateBatchTest.class.getName()));
        Path output = directory.resolve("output.log");
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            assertThat(process.waitFor()).as(Files.readString(output)).isZero();
        } finally {
            process.destroyForcibly();
        }
    }

    /** Rewrites 65 MB of memories with one batch. */
    public static void main(String[] arguments) {
        try (EngineDriver driver = new EngineDriver(EngineDriver.createOptions(2))) {
            Operation[] updates = new Operation[Limits.MAX_BATCH_OPERATIONS];
            for (int i = 0; i < updates.length; i++) {
                driver.applyOperations("n", createRemember("m" + i, "x".repeat(Limits.MAX_TEXT_BYTES), null));
                updates[i] = new Operation.Update(
                        toBytes("m" + i), null, toTags("new"), null, null, 60_000, Operation.ANY_VERSION);
            }
            assertThat(driver.applyOperations("n", updates)).isEqualTo(WriteStatus.OK);
        }
    }
}
