package io.relaymem.peers.postgres;

import io.netty.channel.EventLoop;
import io.relaymem.bench.workload.Workload;
import io.relaymem.peers.cluster.NodeLayout;
import io.relaymem.peers.cluster.Peer;
import io.relaymem.peers.driver.BatchConnection;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;

/** PostgreSQL with pgvector as one primary and four standbys, of which any two sync each write. */
public final class PostgresPeer implements Peer {
    private static final int PRIMARY_INDEX = 0;

    private boolean hasSchema;

    @Override
    public String getName() {
        return PostgresServer.NAME;
    }

    @Override
    public String describeMissingGuarantees() {
        return "automatic failover, deduplication of retries";
    }

    @Override
    public boolean supportsSearch() {
        return true;
    }

    @Override
    public boolean hasConsensus() {
        return false;
    }

    @Override
    public List<String> prepareCommand(NodeLayout layout, int nodeIndex) {
        return PostgresServer.prepareCommand(
                layout.getDataDirectory(nodeIndex),
                layout.getClientAddress(nodeIndex).getPort(),
                layout.getClientAddress(PRIMARY_INDEX).getPort(),
                List.of(
                        "synchronous_standby_names=ANY " + NodeLayout.NODE_COUNT / 2 + " (*)",
                        "max_wal_senders=16",
                        "plan_cache_mode=force_generic_plan",
                        "enable_seqscan=off",
                        "max_parallel_workers_per_gather=0"));
    }

    @Override
    public boolean isLeader(NodeLayout layout, int nodeIndex) throws IOException {
        try (Connection connection = PostgresServer.openConnection(
                        layout.getClientAddress(nodeIndex).getPort());
                Statement statement = connection.createStatement();
                ResultSet standbys = statement.executeQuery(
                        "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum' AND application_name = 'walreceiver'")) {
            return standbys.next()
                    && standbys.getInt(1) >= (hasSchema ? NodeLayout.NODE_COUNT / 2 : NodeLayout.NODE_COUNT - 1);
        } catch (SQLException e) {
            throw new IOException(e);
        }
    }

    @Override
    public synchronized BatchConnection openConnection(EventLoop loop, InetSocketAddress address, Workload workload) {
        if (!hasSchema) {
            PostgresServer.executeStatements(
                    address.getPort(), """
            CREATE EXTENSION vector;
            CREATE SEQUENCE versions CACHE 1;
            CREATE TABLE memories (
              namespace bytea, id bytea, version bigint, tags bytea[], memory bytea, embedding %s, PRIMARY KEY (namespace, id));
            CREATE INDEX ON memories (namespace, version);
            """.formatted(PostgresServer.formatVectorType(workload.dimension())));
            hasSchema = true;
        }
        return new PostgresConnection(address.getPort());
    }
}
