package io.relaymem.server;

import io.relaymem.server.testing.InProcessCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Gives the tests of a class one shared cluster of a single node, whose leader cannot change. */
abstract class SingleNodeTestBase {
    static InProcessCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = InProcessCluster.startServing(directory, 1);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }
}
