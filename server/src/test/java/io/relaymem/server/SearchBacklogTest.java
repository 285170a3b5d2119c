package io.relaymem.server;

import static io.relaymem.server.testing.SocketClient.getElement;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.server.testing.SocketClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Deep pipelines get the results of executing one command at a time. */
final class SearchBacklogTest extends SingleNodeTestBase {
    private static final int NAMESPACE_COUNT = 200;
    private static final int PIPELINE_LENGTH = 600;
    private static final List<String> VECTORS = List.of("1 0", "0 1", "-1 0", "0 -1");
    private static final String WRITE_RESULT = "written";

    private final SplittableRandom random = new SplittableRandom(1);

    /** The reference: for each namespace, the text of the memory with each vector. */
    private final String[][] texts = new String[NAMESPACE_COUNT][VECTORS.size()];

    private int writeCount;

    @Test
    void searchesSeeExactlyTheWritesBeforeThem() throws IOException {
        try (SocketClient client = cluster.connectResp(1)) {
            for (int pipeline = 0; pipeline < 60; pipeline++) {
                checkPipeline(client);
            }
        }
    }

    private void checkPipeline(SocketClient client) throws IOException {
        String[] commands = new String[PIPELINE_LENGTH];
        List<String> expected = new ArrayList<>();
        for (int index = 0; index < commands.length; index++) {
            int namespace = random.nextInt(NAMESPACE_COUNT);
            int vector = random.nextInt(VECTORS.size());
            if (texts[namespace][vector] == null || random.nextInt(10) == 0) {
                String text = "text-" + writeCount++;
                texts[namespace][vector] = text;
                commands[index] = "MEM.REMEMBER n%d m%d TEXT %s VALUES 2 %s REQID %s"
                        .formatted(namespace, vector, text, VECTORS.get(vector), text);
                expected.add(WRITE_RESULT);
            } else {
                commands[index] = "MEM.SEARCH n%d VALUES 2 %s K 1".formatted(namespace, VECTORS.get(vector));
                expected.add(texts[namespace][vector]);
            }
        }

        client.sendLines(commands);

        assertThat(client.readValues(commands.length))
                .map(reply -> getElement(reply, 2) instanceof Long ? WRITE_RESULT : getElement(reply, 2, 0, 2))
                .isEqualTo(expected);
    }
}
