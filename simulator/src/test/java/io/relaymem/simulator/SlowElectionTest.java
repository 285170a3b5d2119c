package io.relaymem.simulator;

import static io.relaymem.simulator.event.EventQueue.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.message.Message;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import io.relaymem.simulator.network.Packet;
import io.relaymem.simulator.script.Script;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Elections on a saturated disk, where every fsync takes longer than a voter at first waits for the winner. Simulated
 * disks are sometimes fast whatever their mean, so this test delays the messages that follow an fsync instead.
 */
class SlowElectionTest {
    private static final int SEED_COUNT = 10;
    private static final int STEP_MS = 10;
    private static final int TIMEOUT_MS = 15_000;

    @ParameterizedTest
    @ValueSource(ints = {150, 250, 500})
    void competingCandidatesBackOffUntilOneWins(int fsyncMs) {
        List<Integer> durationsMs = IntStream.range(0, SEED_COUNT)
                .mapToObj(seed -> measureElectionMs(fsyncMs, seed))
                .toList();

        assertThat(durationsMs).allMatch(durationMs -> durationMs < TIMEOUT_MS);
    }

    /** Asserts a percentile, because any change to the messages changes what one seed does. All must end before the timeout. */
    @Test
    void nineOfTenElectionsEndWithinNineFsyncs() {
        List<Integer> durationsMs = IntStream.range(0, 100)
                .mapToObj(seed -> measureElectionMs(500, seed))
                .toList();

        assertThat(durationsMs).filteredOn(durationMs -> durationMs > 4_500).hasSizeLessThan(10);
        assertThat(durationsMs).allMatch(durationMs -> durationMs < TIMEOUT_MS);
    }

    /** Stops at the first slow election. The range is large, so that it has one under any schedule. */
    @Test
    @ExpectedToFail(
            value = "competing candidates can depose each other several times",
            withExceptions = AssertionError.class)
    void everyElectionEndsWithinTwelveFsyncs() {
        assertThat(IntStream.range(0, 2_000)
                        .filter(seed -> measureElectionMs(500, seed) > 6_000)
                        .findFirst())
                .isEmpty();
    }

    private static int measureElectionMs(int fsyncMs, long seed) {
        try (Script script = new Script(ClusterSettings.DEFAULT, seed)) {
            List<Interceptor> interceptors = List.of(
                    script.getNetwork().interceptMessages(MessageFilter.ofType(Message.RoundRequest.class, _ -> true)),
                    script.getNetwork().interceptMessages(MessageFilter.ofType(Message.RoundReply.class, _ -> true)));
            Set<Packet> seenPackets = Collections.newSetFromMap(new IdentityHashMap<>());
            Deque<List<Packet>> packetsByStep = new ArrayDeque<>();
            script.allowElections();
            int elapsedMs = 0;
            for (; elapsedMs < TIMEOUT_MS && !hasLeader(script); elapsedMs += STEP_MS) {
                script.runFor(STEP_MS * MILLISECOND);
                packetsByStep.add(interceptors.stream()
                        .flatMap(interceptor -> interceptor.getPackets().stream())
                        .filter(seenPackets::add)
                        .toList());
                if (elapsedMs >= fsyncMs) {
                    packetsByStep.remove().forEach(script.getNetwork()::deliverPacket);
                }
            }
            return elapsedMs;
        }
    }

    private static boolean hasLeader(Script script) {
        return script.getCluster().getNodes().stream().anyMatch(node -> node.isLeader(Layer.LEGACY));
    }
}
