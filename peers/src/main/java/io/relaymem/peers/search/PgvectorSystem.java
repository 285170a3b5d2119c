package io.relaymem.peers.search;

import io.relaymem.admin.support.Polling;
import io.relaymem.bench.BenchException;
import io.relaymem.cluster.FreePorts;
import io.relaymem.peers.cluster.ProcessTrees;
import io.relaymem.peers.postgres.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** One server without a log or replicas, with normalized vectors in their rows and a B-tree for the filter. */
final class PgvectorSystem implements SearchSystem {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(1);

    private final Queue<Connection> idleConnections = new ConcurrentLinkedQueue<>();
    private final int port = FreePorts.findBasePort();
    private final Process server;
    private final boolean isExact;

    /** Unless {@code isExact}, searches without a filter use an HNSW index. */
    PgvectorSystem(Path directory, int dimension, String vectorType, boolean isExact) throws IOException {
        if (!vectorType.equals("float32")) {
            throw new BenchException("--vector-type must be float32 for pgvector, got " + vectorType);
        }
        this.isExact = isExact;
        int cpuCount = Runtime.getRuntime().availableProcessors();
        List<String> settings = List.of(
                "fsync=off",
                "max_parallel_workers_per_gather=" + (cpuCount - 1),
                "max_parallel_maintenance_workers=" + (cpuCount - 1));
        server = new ProcessBuilder(PostgresServer.prepareCommand(directory, port, port, settings))
                .directory(Files.createDirectories(directory).toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolveSibling("postgres.log").toFile())
                .start();
        try {
            Polling.waitUntil("PostgreSQL to accept connections", START_TIMEOUT, this::tryConnect);
            PostgresServer.executeStatements(
                    port,
                    "CREATE EXTENSION vector; CREATE UNLOGGED TABLE memories (namespace int, id int, text text, metadata jsonb, embedding "
                            + PostgresServer.formatVectorType(dimension) + ")");
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    @Override
    public void storeRows(int namespace, List<Row> rows) {
        runStatement(
                "INSERT INTO memories VALUES (?, ?, ?, ?::jsonb, l2_normalize(?::float4[]::vector))", statement -> {
                    for (Row row : rows) {
                        statement.setInt(1, namespace);
                        statement.setInt(2, row.id());
                        statement.setString(3, TEXT);
                        statement.setString(4, row.formatMetadata());
                        statement.setObject(5, row.vector());
                        statement.addBatch();
                    }
                    statement.executeBatch();
                });
    }

    @Override
    public void deleteRow(int namespace, int id) {
        runStatement("DELETE FROM memories WHERE namespace = ? AND id = ?", statement -> {
            statement.setInt(1, namespace);
            statement.setInt(2, id);
            statement.execute();
        });
    }

    @Override
    public void setEfSearch(int efSearch) {
        PostgresServer.executeStatements(port, "ALTER DATABASE postgres SET hnsw.ef_search = " + efSearch);
        // Each statement takes the first idle connection, and returns it as the last.
        for (int i = idleConnections.size(); i > 0; i--) {
            runStatement("SET hnsw.ef_search = " + efSearch, PreparedStatement::execute);
        }
    }

    @Override
    public void createIndexes() {
        PostgresServer.executeStatements(port, "CREATE INDEX ON memories (namespace, (metadata->'group'))");
        PostgresServer.executeStatements(port, "CREATE UNIQUE INDEX ON memories (id, namespace)");
        if (!isExact) {
            PostgresServer.executeStatements(port, "CREATE INDEX ON memories USING hnsw (embedding vector_ip_ops)");
        }
        PostgresServer.executeStatements(port, "VACUUM ANALYZE memories");
    }

    @Override
    public List<Integer> searchMemories(int namespace, float[] vector, @Nullable Integer group) {
        List<Integer> ids = new ArrayList<>();
        // Adding 0 keeps the planner from the HNSW index, which would find too few memories of the group.
        String sql =
                "SELECT id, text, metadata FROM memories WHERE namespace = ? %s ORDER BY (embedding <#> (SELECT ?::float4[]::vector)) %s LIMIT %d"
                        .formatted(
                                group == null ? "" : "AND metadata->'group' = to_jsonb(?)",
                                group == null ? "" : "+ 0",
                                RESULT_COUNT);
        runStatement(sql, statement -> {
            statement.setInt(1, namespace);
            if (group != null) {
                statement.setInt(2, group);
            }
            statement.setObject(group == null ? 2 : 3, vector);
            try (ResultSet rows = statement.executeQuery()) {
                while (rows.next()) {
                    ids.add(rows.getInt(1));
                }
            }
        });
        return ids;
    }

    @Override
    public List<Long> listProcessIds() {
        return ProcessTrees.listProcessIds(server).toList();
    }

    @Override
    public void close() {
        ProcessTrees.killProcesses(server);
    }

    private interface StatementAction {
        void run(PreparedStatement statement) throws SQLException;
    }

    private boolean tryConnect() {
        try {
            return idleConnections.add(PostgresServer.openConnection(port));
        } catch (SQLException _) {
            return false;
        }
    }

    private void runStatement(String sql, StatementAction action) {
        try {
            Connection idle = idleConnections.poll();
            Connection connection = idle == null ? PostgresServer.openConnection(port) : idle;
            try (PreparedStatement statement = connection.prepareStatement(sql)) {
                action.run(statement);
            }
            idleConnections.add(connection);
        } catch (SQLException e) {
            throw new BenchException("PostgreSQL refused " + sql + ": " + e.getMessage(), e);
        }
    }
}
