package io.relaymem.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class SmallHeapTest {
    private static final int TEXT_BYTES = 40 << 20;

    /** Prints the cause of a recall's failure. */
    static final class RecallProgram {
        private RecallProgram() {}

        static void main(String[] addresses) {
            try (RelaymemClient client = RelaymemClient.connect(addresses)) {
                client.recall("u1", Query.list());
            } catch (RuntimeException e) {
                System.out.println("cause: " + e.getCause());
            }
        }
    }

    @Test
    void replyThatExceedsTheHeapFailsItsRecallWithThatCause() throws IOException {
        try (ScriptedNode node = new ScriptedNode()) {
            node.nodeTable = "a %s@0 master - 0 0 1 connected 0-16383\n".formatted(node.getAddress());
            node.setReply("*3\r\n:1\r\n$-1\r\n*1\r\n*6\r\n$2\r\nm1\r\n:1\r\n$%d\r\n%s\r\n*0\r\n$-1\r\n$-1\r\n"
                    .formatted(TEXT_BYTES, "x".repeat(TEXT_BYTES)));
            Process process = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-Xmx32m",
                            "-cp",
                            System.getProperty("java.class.path"),
                            RecallProgram.class.getName(),
                            node.getAddress())
                    .redirectErrorStream(true)
                    .start();

            assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
                    .contains("cause: java.lang.OutOfMemoryError");
        }
    }
}
