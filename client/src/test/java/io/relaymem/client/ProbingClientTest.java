package io.relaymem.client;

import static io.relaymem.client.ScriptedNode.DISCONNECT;
import static io.relaymem.client.ScriptedNode.NEXT_REPLY;
import static io.relaymem.client.ScriptedNode.NO_REPLY;
import static io.relaymem.client.ScriptedNode.formatBulk;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.probe.ReportHeader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks each rule of a probing client against five scripted nodes, in simulated time. A result's index shows which reply was accepted. */
class ProbingClientTest {
    private static final int NODE_COUNT = 5;
    private static final long OLD_INDEX = 10;
    private static final long NEW_INDEX = 20;
    private static final long BARRIER_INDEX = 99;
    private static final ClientOptions OPTIONS =
            ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(60)).withProbes(ProbeUse.ALWAYS);

    private final List<ReportingNode> nodes = new ArrayList<>();
    private final SimulatedNetwork network = new SimulatedNetwork();
    private SimulatedNetwork.Client client;

    /** A node that has applied {@code resultIndex} and reports {@code reportedIndex} for every namespace but "idle". */
    private static final class ReportingNode {
        final ScriptedNode server;
        int nodeId;
        long contextHash = 1;
        boolean leader;
        long reportedIndex = OLD_INDEX;
        long resultIndex = OLD_INDEX;
        long provisionalIndex;

        @Nullable
        String probeFailure;

        Runnable beforeReport = () -> {};

        ReportingNode(ScriptedNode server, int nodeId) {
            this.server = server;
            this.nodeId = nodeId;
            server.setReply(formatResult(BARRIER_INDEX, "barrier"));
            server.probeReplies = command -> isProbe(command) ? answerProbe(command) : answerRecall(command.get(3));
        }

        private String answerProbe(List<String> command) {
            String failure = probeFailure;
            String report = formatReport(command.subList(1, command.size()), /* provisional= */ false);
            beforeReport.run();
            return failure == null ? report : failure;
        }

        private String answerRecall(String namespace) {
            String last = "*2\r\n" + formatReport(List.of(namespace), false) + formatResult(resultIndex, namespace);
            String first =
                    "*2\r\n" + formatReport(List.of(namespace), true) + formatResult(provisionalIndex, namespace);
            return provisionalIndex == 0 ? last : first + NEXT_REPLY + last;
        }

        private String formatReport(List<String> namespaces, boolean provisional) {
            ByteBuffer report = ByteBuffer.allocate(ReportHeader.computeReportBytes(namespaces.size()))
                    .put(new ReportHeader(contextHash, nodeId, NODE_COUNT, leader, provisional).encode());
            namespaces.forEach(namespace -> report.putLong(namespace.equals("idle") ? 0 : reportedIndex));
            return formatBulk(new String(report.array(), ISO_8859_1));
        }

        private static String formatResult(long index, String text) {
            String memory = "*6\r\n" + formatBulk("m1") + ":1\r\n" + formatBulk(text) + "*1\r\n"
                    + formatBulk("tag " + text) + "$-1\r\n$-1\r\n";
            return "*3\r\n:" + index + "\r\n$-1\r\n*2\r\n" + memory.repeat(2);
        }
    }

    @BeforeEach
    void startNodes() throws IOException {
        StringBuilder table = new StringBuilder();
        for (int id = 1; id <= NODE_COUNT; id++) {
            nodes.add(new ReportingNode(network.addNode(), id));
            String role = id == 1 ? "master - 0 0 1 connected 0-16383" : "slave 1 0 0 1 connected";
            table.append("%d %s@0 %s\n".formatted(id, nodes.getLast().server.getAddress(), role));
        }
        nodes.getFirst().server.nodeTable = table.toString();
        client = network.connectClient(OPTIONS, nodes.getFirst().server);
    }

    @AfterEach
    void stopNodes() throws IOException {
        network.close();
    }

    private static boolean isProbe(List<String> command) {
        return command.getFirst().equals("MEM.PROBE");
    }

    private List<List<String>> listProbeCommands() {
        return nodes.stream()
                .flatMap(node -> node.server.probeCommands.stream())
                .toList();
    }

    private long recallIndex(String namespace) {
        return client.recall(namespace, Query.get("m1")).index();
    }

    private List<Long> recallIndexes(int count) {
        return IntStream.range(0, count).mapToObj(i -> recallIndex("u" + i)).toList();
    }

    private void recallUntil(BooleanSupplier condition) {
        for (int i = 0; !condition.getAsBoolean(); i++) {
            recallIndex("warm-up " + i);
        }
    }

    private void waitUntilAllNodesAreProbed() {
        recallUntil(() -> nodes.stream()
                .allMatch(node -> node.server.probeCommands.stream().anyMatch(command -> command.size() > 1)));
        nodes.forEach(node -> node.server.probeCommands.clear());
    }

    /** Submits recalls in one event-loop iteration. */
    private List<Recall> recallTogether(List<String> namespaces) {
        List<CompletableFuture<Recall>> recalls = namespaces.stream()
                .map(name -> client.recallAsync(name, Query.get("m1")))
                .toList();
        return recalls.stream().map(network::waitForResult).toList();
    }

    private void replaceClient(ClientOptions options) {
        client = network.connectClient(options, nodes.getFirst().server);
    }

    private void delayReports(Duration delay) {
        nodes.forEach(node -> node.beforeReport = () -> network.delayReply(delay));
    }

    @Test
    void acceptsAResultThatAMajorityConfirms() {
        nodes.subList(3, 5).forEach(node -> node.reportedIndex = NEW_INDEX);
        delayReports(Duration.ofMillis(3));
        waitUntilAllNodesAreProbed();

        assertThat(recallIndexes(100)).contains(OLD_INDEX).isSubsetOf(OLD_INDEX, BARRIER_INDEX);
    }

    @Test
    void asksTheOtherNodesIfTheFastestOnesDoNotConfirmAndNoLeaderReports() {
        delayReports(Duration.ofMillis(20));
        for (ReportingNode node : nodes.subList(3, 5)) {
            node.reportedIndex = NEW_INDEX;
            node.beforeReport = () -> {};
        }
        recallUntil(() -> recallIndex("idle") == OLD_INDEX);
        recallUntil(() -> nodes.stream().noneMatch(node -> node.server.probeCommands.isEmpty()));

        assertThat(Collections.frequency(recallIndexes(10), OLD_INDEX)).isGreaterThan(5);
    }

    @Test
    void usesTheBarrierIfOnlyAMinorityConfirms() {
        nodes.subList(2, 5).forEach(node -> node.reportedIndex = NEW_INDEX);
        waitUntilAllNodesAreProbed();

        assertThat(recallIndexes(100)).containsOnly(BARRIER_INDEX);
        assertThat(listProbeCommands()).anyMatch(command -> !isProbe(command));
    }

    @Test
    void repeatsAnOutdatedResultOnTheLeader() {
        nodes.forEach(node -> node.reportedIndex = NEW_INDEX + 1);
        ReportingNode leader = nodes.get(2);
        leader.leader = true;
        leader.reportedIndex = NEW_INDEX;
        leader.resultIndex = NEW_INDEX;
        waitUntilAllNodesAreProbed();

        List<Long> indexes = recallIndexes(200);

        assertThat(indexes).doesNotContain(OLD_INDEX);
        assertThat(nodes.getFirst().server.probeCommands.stream()
                        .filter(command -> !isProbe(command) && command.get(3).startsWith("u"))
                        .anyMatch(command ->
                                indexes.get(Integer.parseInt(command.get(3).substring(1))) == NEW_INDEX))
                .isTrue();
    }

    @Test
    void countsOnlyReportsWithTheContextOfTheResult() {
        nodes.forEach(node -> node.contextHash = node.nodeId / 2);
        nodes.get(1).leader = true;
        waitUntilAllNodesAreProbed();

        assertThat(recallIndexes(100)).containsOnly(BARRIER_INDEX);
    }

    @Test
    void doesNotProbeThroughAddressesThatLeadToAMinority() {
        nodes.forEach(node -> node.nodeId = 1 + nodes.indexOf(node) % 2);

        assertThat(recallIndexes(200)).containsOnly(BARRIER_INDEX);
        assertThat(listProbeCommands()).containsOnly(List.of("MEM.PROBE"));
    }

    @Test
    void asksANodeWithoutProbesOnlyOnce() {
        nodes.forEach(node -> node.probeFailure = "-ERR INVALID_ARGUMENT unknown command\r\n");

        recallUntil(() -> listProbeCommands().size() >= NODE_COUNT
                && network.getElapsedTime().toMillis() > 500);

        assertThat(listProbeCommands()).hasSize(NODE_COUNT).containsOnly(List.of("MEM.PROBE"));
    }

    @ParameterizedTest
    @ValueSource(strings = {NO_REPLY, DISCONNECT, "-CLUSTERDOWN RECOVERING loading\r\n", "$3\r\nbad\r\n"})
    void stopsProbingWithoutAMajorityAndResumesWithOne(String failure) {
        waitUntilAllNodesAreProbed();
        nodes.forEach(node -> node.probeFailure = node.nodeId > 2 ? failure : null);
        nodes.subList(2, 5).forEach(node -> node.reportedIndex = NEW_INDEX);

        assertThat(recallIndexes(200)).containsOnly(BARRIER_INDEX);
        assertThat(listProbeCommands()).filteredOn(command -> !isProbe(command)).hasSizeLessThan(50);

        nodes.forEach(node -> node.reportedIndex = OLD_INDEX);
        nodes.forEach(node -> node.probeFailure = null);
        recallUntil(() -> recallIndex("u1") == OLD_INDEX);
    }

    @Test
    void stopsProbingASilentLeader() {
        ReportingNode leader = nodes.getFirst();
        leader.leader = true;
        waitUntilAllNodesAreProbed();
        leader.server.probeReplies = _ -> NO_REPLY;
        leader.server.setReply(NO_REPLY);

        assertThat(recallIndexes(200)).contains(OLD_INDEX);

        assertThat(leader.server.probeCommands).hasSizeLessThan(50);
    }

    @Test
    void aReportDoesNotConfirmARecallThatWasInvokedAfterItsProbe() {
        delayReports(Duration.ofMillis(100));
        waitUntilAllNodesAreProbed();
        CompletableFuture<Recall> earlier = client.recallAsync("u1", Query.get("m1"));
        network.advanceTime(Duration.ofMillis(30));

        nodes.forEach(node -> node.reportedIndex = NEW_INDEX);

        assertThat(recallIndex("u1")).isEqualTo(BARRIER_INDEX);
        assertThat(network.waitForResult(earlier).index()).isIn(OLD_INDEX, BARRIER_INDEX);
    }

    @Test
    void acceptsTheFirstConfirmedOfSeveralResults() {
        nodes.forEach(node -> node.provisionalIndex = OLD_INDEX);
        nodes.forEach(node -> node.resultIndex = NEW_INDEX);
        delayReports(Duration.ofMillis(3));
        waitUntilAllNodesAreProbed();
        assertThat(recallIndexes(20)).contains(OLD_INDEX).doesNotContain(NEW_INDEX);

        nodes.forEach(node -> node.reportedIndex = NEW_INDEX);

        assertThat(recallIndexes(20)).contains(NEW_INDEX).doesNotContain(OLD_INDEX);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void probesABareMajorityInTheModeOfTheRoundTrip(int delayMs) {
        delayReports(Duration.ofMillis(delayMs));
        waitUntilAllNodesAreProbed();
        String expectedMode = delayMs == 0 ? "ONCE" : "REPEAT";
        recallUntil(() -> listProbeCommands().stream().anyMatch(command -> command.contains(expectedMode)));

        recallIndexes(101);

        List<List<String>> commands = listProbeCommands();
        List<Long> probeCounts = IntStream.range(0, 101)
                .mapToObj(i -> commands.stream()
                        .filter(List.of("MEM.PROBE", "u" + i)::equals)
                        .count())
                .toList();
        assertThat(Collections.frequency(probeCounts, 2L) > 50).isTrue();
    }

    @Test
    void anOverdueProbeIsSentToTheOtherNodes() {
        delayReports(Duration.ofMillis(20));
        AtomicInteger probeCount = new AtomicInteger();
        for (ReportingNode node : nodes) {
            Function<List<String>, String> replies = node.server.probeReplies;
            node.server.probeReplies = command ->
                    command.equals(List.of("MEM.PROBE", "last")) && probeCount.incrementAndGet() <= 2
                            ? NO_REPLY
                            : replies.apply(command);
        }

        // The nodes that did not answer get probes again once their connections have been replaced.
        waitUntilAllNodesAreProbed();
        recallUntil(() -> recallIndex("u1") == OLD_INDEX);
        probeCount.set(0);

        assertThat(recallIndex("last") == OLD_INDEX
                        && probeCount.get() == 4
                        && listProbeCommands().stream()
                                        .filter(command -> !isProbe(command) && command.contains("last"))
                                        .count()
                                == 1)
                .isTrue();
    }

    @Test
    void repeatsAnOutdatedResultOnItsNodeWithTheSameReports() {
        nodes.getFirst().leader = true;
        waitUntilAllNodesAreProbed();
        for (ReportingNode node : nodes) {
            node.reportedIndex = NEW_INDEX;
            Function<List<String>, String> replies = node.server.probeReplies;
            node.server.probeReplies = command -> {
                node.resultIndex =
                        Collections.frequency(node.server.probeCommands, command) > 1 ? NEW_INDEX : OLD_INDEX;
                return replies.apply(command);
            };
        }

        List<Long> indexes = recallIndexes(200);

        assertThat(indexes).doesNotContain(OLD_INDEX);
        List<List<String>> commands = listProbeCommands();
        assertThat(IntStream.range(0, 200)
                        .anyMatch(i -> indexes.get(i) == NEW_INDEX
                                && Collections.frequency(commands, List.of("MEM.PROBE", "u" + i)) == 2))
                .isTrue();
    }

    @Test
    void aPopularNamespaceIsSpreadOverAllNodes() {
        waitUntilAllNodesAreProbed();
        IntStream.range(0, 300).forEach(_ -> recallIndex("popular"));
        nodes.forEach(node -> node.server.probeCommands.clear());
        nodes.forEach(node -> node.server.dataCommands.clear());

        recallTogether(Collections.nCopies(10, "popular"));

        assertThat(nodes)
                .filteredOn(node -> Stream.concat(node.server.probeCommands.stream(), node.server.dataCommands.stream())
                        .anyMatch(command -> !isProbe(command) && command.contains("popular")))
                .hasSizeGreaterThan(2);
    }

    @Test
    void aHotNamespaceAvoidsALeaderWithManyUnansweredWrites() {
        waitUntilAllNodesAreProbed();
        IntStream.range(0, 300).forEach(_ -> recallIndex("hot"));
        ScriptedNode leader = nodes.getFirst().server;
        leader.probeCommands.clear();
        leader.dataCommands.clear();
        leader.setReply(ScriptedNode.NO_REPLY);
        for (int count = 0; count < 40; count++) {
            var _ = client.writeAsync("u1", Change.forget("m1"));
        }

        recallTogether(Collections.nCopies(10, "hot"));

        assertThat(leader.dataCommands).hasSize(40).allMatch(command -> command.contains("u1"));
        assertThat(leader.probeCommands).noneMatch(command -> !isProbe(command) && command.contains("hot"));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 1024})
    void recallsOfOneIterationShareProbesAndKeepTheirOwnResults(int pipelineDepth) {
        replaceClient(OPTIONS.withConnections(1, pipelineDepth));
        delayReports(Duration.ofMillis(pipelineDepth == 2 ? 0 : 200));
        waitUntilAllNodesAreProbed();
        List<String> names = IntStream.range(0, 3000).mapToObj(i -> "u" + i / 2).toList();

        List<Recall> recalls = recallTogether(names);

        for (int i = 0; i < names.size(); i++) {
            String expectedText = recalls.get(i).index() == OLD_INDEX ? names.get(i) : "barrier";
            assertThat(recalls.get(i).memories().getFirst().text()).isEqualTo(expectedText);
            assertThat(recalls.get(i).memories().getFirst().tags()).containsExactly("tag " + expectedText);
        }
        assertThat(listProbeCommands())
                .filteredOn(ProbingClientTest::isProbe)
                .allSatisfy(probe -> assertThat(probe).doesNotHaveDuplicates().hasSizeLessThanOrEqualTo(1025));
        assertThat(recalls.stream().anyMatch(recall -> recall.index() == OLD_INDEX)
                        && listProbeCommands().stream().anyMatch(command -> isProbe(command) && command.size() > 2))
                .isTrue();
    }

    @Test
    void eachNamespaceOfAProbeHasItsOwnReports() {
        nodes.forEach(node -> node.reportedIndex = NEW_INDEX);
        waitUntilAllNodesAreProbed();

        assertThat(recallTogether(List.of("u1", "idle", "u2")))
                .extracting(Recall::index)
                .containsExactly(BARRIER_INDEX, OLD_INDEX, BARRIER_INDEX);
    }

    /** The client has no zone. Every seventh probed result waits for a commit, and is no faster than the barrier. */
    @ParameterizedTest
    @CsvSource({"10000, 16, 5000", "1500, 16, 5000", "1500, 160, 1000"})
    void aLowRateSoonProbesDistantNodes(long roundTripMicros, int recallsPerSecond, long maxDelayMs) {
        Duration roundTrip = Duration.of(roundTripMicros, ChronoUnit.MICROS);
        AtomicInteger resultCount = new AtomicInteger();
        for (ReportingNode node : nodes) {
            network.setRoundTrip(node.server, roundTrip);
            node.server.replies = () -> {
                network.delayReply(roundTrip);
                return ReportingNode.formatResult(BARRIER_INDEX, "barrier");
            };
            Function<List<String>, String> replies = node.server.probeReplies;
            node.server.probeReplies = command -> {
                network.delayReply(
                        !isProbe(command) && resultCount.incrementAndGet() % 7 == 0 ? roundTrip : Duration.ZERO);
                return replies.apply(command);
            };
        }
        replaceClient(OPTIONS.withProbes(ProbeUse.AUTOMATIC));

        recallAtRate(recallsPerSecond, (int) (maxDelayMs * recallsPerSecond / 1_000));

        assertThat(Collections.frequency(recallAtRate(recallsPerSecond, 100), OLD_INDEX))
                .isGreaterThan(85);
    }

    /** Returns the indexes of {@code count} evenly spaced recalls. */
    private List<Long> recallAtRate(int recallsPerSecond, int count) {
        List<CompletableFuture<Recall>> recalls = new ArrayList<>();
        while (recalls.size() < count) {
            recalls.add(client.recallAsync("u" + recalls.size(), Query.get("m1")));
            network.advanceTime(Duration.ofSeconds(1).dividedBy(recallsPerSecond));
        }
        return recalls.stream().map(network::waitForResult).map(Recall::index).toList();
    }

    @ParameterizedTest
    @CsvSource({"1200, false", "12000, true"})
    void aHighRateProbesDuringCongestionOnlyIfRecallsShareProbes(int recallsPerSecond, boolean expected) {
        replaceClient(OPTIONS.withProbes(ProbeUse.AUTOMATIC));
        recallAtRate(recallsPerSecond, 2_000);
        assertThat(recallAtRate(recallsPerSecond, 100)).containsOnly(OLD_INDEX);

        network.setQueueingDelay(Duration.ofMillis(10));
        recallAtRate(recallsPerSecond, recallsPerSecond);
        int probedCount = Collections.frequency(recallAtRate(recallsPerSecond, 100), OLD_INDEX);
        assertThat(probedCount).isBetween(expected ? 100 : 0, expected ? 100 : 10);

        network.setQueueingDelay(Duration.ZERO);
        recallAtRate(1_200, 7_200);
        assertThat(recallAtRate(1_200, 100)).containsOnly(OLD_INDEX);
    }

    @Test
    void fewRecallsOfUndecidedWritesWaitOnTheNodesAndNewOnesOvertakeTheOthers() {
        waitUntilAllNodesAreProbed();
        for (ReportingNode node : nodes) {
            node.reportedIndex = NEW_INDEX;
            node.server.dataCommands.clear();
        }
        network.setQueueingDelay(Duration.ofMillis(1));
        List<CompletableFuture<Recall>> delayed = IntStream.range(0, 500)
                .mapToObj(i -> client.recallAsync("u" + i, Query.get("m1")))
                .toList();

        network.waitForResult(CompletableFuture.anyOf(delayed.toArray(CompletableFuture[]::new)));

        assertThat(nodes.stream()
                        .mapToInt(node -> node.server.dataCommands.size())
                        .sum())
                .isEqualTo(32);
        assertThat(recallIndex("idle")).isEqualTo(OLD_INDEX);
        assertThat(delayed).filteredOn(CompletableFuture::isDone).hasSizeLessThan(100);
        assertThat(delayed).map(network::waitForResult).allMatch(recall -> recall.index() == BARRIER_INDEX);
    }

    @Test
    void recallsWithMinIndexAndInvalidNamespacesAreNotProbed() {
        waitUntilAllNodesAreProbed();

        assertThat(client.recall("u1", Query.get("m1").withMinIndex(1)).index()).isEqualTo(BARRIER_INDEX);
        assertThat(recallIndex("")).isEqualTo(BARRIER_INDEX);
        assertThat(recallIndex("u".repeat(257))).isEqualTo(BARRIER_INDEX);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sendsNoProbesIfTheyAreOffOrConnectionsAreOrdered(boolean ordered) {
        replaceClient(ordered ? OPTIONS.withConnections(1, 1) : OPTIONS.withProbes(false));

        assertThat(recallIndexes(100)).containsOnly(BARRIER_INDEX);
        assertThat(listProbeCommands()).isEmpty();
    }
}
