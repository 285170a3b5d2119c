package io.relaymem.cli.clients;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.api.RequestIds;
import io.relaymem.cli.clients.CommandClient.CommandException;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cluster.LocalCluster;
import java.util.Optional;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junitpioneer.jupiter.ExpectedToFail;

/** How soon Jedis finds the successor of a leader that keeps its connections open. */
class JedisFailoverTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    @ExpectedToFail(value = "Jedis tries the paused node three times", withExceptions = AssertionError.class)
    void leavesAPausedLeaderWithinTwoTimeouts() throws CommandException {
        LocalCluster cluster = fixture.startCluster(ClusterOptions.builder().nodeCount(3));
        int leaderId = cluster.waitForLeader(ClusterFixture.TIMEOUT);
        Endpoint follower = new Endpoint(() -> cluster.getNode(leaderId % 3 + 1).getRespAddress(), Optional.empty());
        try (CommandClient client = new JedisClient(follower)) {
            writeMemory(client);
            cluster.pauseNode(leaderId);
            try {
                Assertions.assertTimeout(
                        CommandClient.COMMAND_TIMEOUT.multipliedBy(2),
                        () -> assertThatCode(() -> writeMemory(client)).doesNotThrowAnyException());
            } finally {
                cluster.resumeNode(leaderId);
            }
        }
    }

    private static void writeMemory(CommandClient client) throws CommandException {
        client.executeCommand("MEM.REMEMBER", "u1", "m1", "REQID", RequestIds.generateId(), "TEXT", "likes tea");
    }
}
