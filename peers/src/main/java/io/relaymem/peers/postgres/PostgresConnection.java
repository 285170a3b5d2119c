package io.relaymem.peers.postgres;

import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.peers.driver.BatchConnection;
import io.relaymem.peers.driver.Call;
import io.relaymem.peers.driver.MemoryCodec;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Maps memories to rows. A batch runs on the connection's own virtual thread: writes as one transaction, recalls in turn. */
final class PostgresConnection implements BatchConnection {
    private static final String REMEMBER = """
            INSERT INTO memories VALUES (?, ?, nextval('versions'), ?, ?, l2_normalize(?::float4[]::vector)) ON CONFLICT (namespace, id)
            DO UPDATE SET version = excluded.version, tags = excluded.tags, memory = excluded.memory, embedding = excluded.embedding""";
    private static final String FORGET = "DELETE FROM memories WHERE namespace = ? AND id = ?";
    private static final String SELECT = "SELECT memory FROM memories WHERE namespace = ? ";
    private static final String GET = SELECT + "AND id = ?";
    private static final String LIST = SELECT + "AND ? = ANY(tags) ORDER BY version DESC LIMIT %d";

    /** The stored vectors are normalized, so the inner product ranks like the cosine. The subquery converts the query once. */
    private static final String SEARCH = SELECT + "ORDER BY embedding <#> (SELECT ?::float4[]::vector) LIMIT %d";

    private final ExecutorService thread =
            Executors.newSingleThreadExecutor(Thread.ofVirtual().factory());
    private final int port;
    private @Nullable Connection connection;

    private interface SqlFunction<T> {
        T apply(Connection connection) throws SQLException;
    }

    private record Command(String sql, @Nullable Object... parameters) {
        void bindParameters(PreparedStatement statement) throws SQLException {
            for (int i = 0; i < parameters.length; i++) {
                statement.setObject(i + 1, parameters[i]);
            }
        }
    }

    PostgresConnection(int port) {
        this.port = port;
    }

    @Override
    public CompletableFuture<?> sendWrites(List<Call> calls) {
        return runOnConnection(open -> executeWrites(open, calls));
    }

    @Override
    public CompletableFuture<List<List<byte[]>>> sendRecalls(List<Call> calls) {
        return runOnConnection(open -> executeRecalls(open, calls));
    }

    @Override
    public void close() {
        thread.execute(this::disconnect);
        thread.shutdown();
    }

    private static Command createWrite(Call call) {
        byte[] namespace = call.request().namespace();
        return call.getOperation() instanceof Operation.Remember memory
                ? new Command(
                        REMEMBER,
                        namespace,
                        memory.id(),
                        memory.tags().toArray(byte[][]::new),
                        MemoryCodec.encodeMemory(memory, false),
                        memory.vector())
                : new Command(FORGET, namespace, ((Operation.Forget) call.getOperation()).id());
    }

    private static Command createRecall(Call call) {
        return switch (call.request()) {
            case RecallRequest.Get get -> new Command(GET, get.namespace(), get.id());
            case RecallRequest.ListByTags list ->
                new Command(
                        LIST.formatted(list.limit()),
                        list.namespace(),
                        list.tags().getFirst());
            case RecallRequest.Search search ->
                new Command(SEARCH.formatted(search.k()), search.namespace(), search.vector());
            default -> throw new IllegalArgumentException("unsupported recall " + call.request());
        };
    }

    private <T> CompletableFuture<T> runOnConnection(SqlFunction<T> function) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        if (connection == null) {
                            connection = PostgresServer.openConnection(port);
                        }
                        return function.apply(connection);
                    } catch (SQLException e) {
                        disconnect();
                        throw new CompletionException(e);
                    }
                },
                thread);
    }

    /** Reordering is safe, because the load generator never has two writes of one key in flight. */
    private static int executeWrites(Connection connection, List<Call> calls) throws SQLException {
        connection.setAutoCommit(false);
        try (PreparedStatement remember = connection.prepareStatement(REMEMBER);
                PreparedStatement forget = connection.prepareStatement(FORGET)) {
            for (Call call : calls) {
                Command command = createWrite(call);
                PreparedStatement statement = command.sql.equals(FORGET) ? forget : remember;
                command.bindParameters(statement);
                statement.addBatch();
            }
            int writeCount = remember.executeBatch().length + forget.executeBatch().length;
            // This commits.
            connection.setAutoCommit(true);
            return writeCount;
        }
    }

    private static List<List<byte[]>> executeRecalls(Connection connection, List<Call> calls) throws SQLException {
        List<List<byte[]>> results = new ArrayList<>();
        for (Call call : calls) {
            Command command = createRecall(call);
            try (PreparedStatement statement = connection.prepareStatement(command.sql)) {
                command.bindParameters(statement);
                results.add(readMemories(statement));
            }
        }
        return results;
    }

    private static List<byte[]> readMemories(PreparedStatement statement) throws SQLException {
        List<byte[]> memories = new ArrayList<>();
        try (ResultSet rows = statement.executeQuery()) {
            while (rows.next()) {
                memories.add(rows.getBytes(1));
            }
        }
        return memories;
    }

    private void disconnect() {
        try (Connection _ = connection) {
            connection = null;
        } catch (SQLException _) {
            // The next batch opens another connection.
        }
    }
}
