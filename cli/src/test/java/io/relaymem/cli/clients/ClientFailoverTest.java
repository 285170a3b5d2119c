package io.relaymem.cli.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.cli.clients.ClientWorkload.Acknowledgement;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.Concurrency;
import io.relaymem.client.RelaymemClient;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.security.SecurityDirectory;
import io.relaymem.cluster.security.TokenFileEditor;
import io.relaymem.server.security.TokenEntry;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** All clients write to one cluster, with TLS and a token, at the same time while its write authority changes. */
class ClientFailoverTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final List<Integer> availableNodeIds = new CopyOnWriteArrayList<>();
    private List<ClientWorkload> workloads = List.of();

    @AfterEach
    void closeClients() {
        workloads.forEach(ClientWorkload::close);
    }

    @Test
    void acknowledgedWritesSurviveAHandoffAndAKilledLeader() {
        Endpoint.Security security = createDataToken();
        LocalCluster cluster = fixture.startCluster(
                ClusterOptions.builder().nodeCount(3).tokens(true).tls(true));
        availableNodeIds.addAll(cluster.getNodeIds());
        Endpoint endpoint = new Endpoint(
                () -> cluster.getNode(availableNodeIds.getFirst()).getRespAddress(), Optional.of(security));
        workloads =
                Concurrency.mapConcurrently(List.of(ClientKind.values()), kind -> new ClientWorkload(kind, endpoint));
        workloads.forEach(ClientWorkload::waitForWrites);

        cluster.migrate(MigrationStep.START);
        cluster.migrate(MigrationStep.HANDOFF);
        workloads.forEach(ClientWorkload::waitForWrites);
        int leaderId = cluster.waitForLeader(ClusterFixture.TIMEOUT);
        availableNodeIds.removeIf(nodeId -> nodeId == leaderId);
        cluster.killNodes(leaderId);
        workloads.forEach(ClientWorkload::waitForWrites);

        try (RelaymemClient reader = endpoint.connectJavaClient()) {
            for (ClientWorkload workload : workloads) {
                assertThat(workload.stopAndCheckWrites(reader).stream()
                                .map(Acknowledgement::epoch)
                                .distinct())
                        .hasSizeGreaterThanOrEqualTo(3);
            }
        }
    }

    /** Applications have no operator token, so discovery must work without one. */
    private Endpoint.Security createDataToken() {
        SecurityDirectory directory = SecurityDirectory.resolveIn(fixture.getDirectory());
        directory.createTokens();
        String token = TokenFileEditor.generateToken();
        new TokenFileEditor(directory.getTokensFile())
                .addToken(new TokenEntry("agents", TokenEntry.hashToken(token), false, List.of(), List.of("")));
        return new Endpoint.Security(token, directory.getCaFile());
    }
}
