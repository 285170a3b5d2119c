package io.relaymem.peers.postgres;

import io.relaymem.bench.BenchException;
import io.relaymem.peers.cluster.CondaPackage;
import io.relaymem.peers.cluster.NodeLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** Starts and reaches PostgreSQL with pgvector. See docs/internals/peers.md. */
public final class PostgresServer {
    public static final String NAME = "PostgreSQL 18 with pgvector 0.8.1";

    private static final CondaPackage PACKAGE =
            new CondaPackage("postgresql", "18", "postgres", List.of("pgvector=0.8.1"));
    private static final String UNPRIVILEGED_USER = "nobody";

    /** Its arguments are the directory of the programs, the primary's port or nothing, and the server's options. */
    private static final String START_SCRIPT = """
            bin=$1 primary_port=$2; shift 2
            if [ ! -d data ] && [ -z "$primary_port" ]; then "$bin/initdb" -D data -U postgres -A trust -E UTF8 --no-locale --no-sync || exit; fi
            until [ -d data ] || "$bin/pg_basebackup" -D data -R -c fast -N -h 127.0.0.1 -p "$primary_port" -U postgres; do sleep 0.2; done
            exec "$bin/postgres" -D data "$@"
            """;

    private static final List<String> SETTINGS = List.of(
            "listen_addresses=" + NodeLayout.HOST,
            "unix_socket_directories=",
            "max_connections=1100",
            "shared_buffers=4GB",
            "dynamic_shared_memory_type=mmap",
            "work_mem=64MB",
            "maintenance_work_mem=4GB",
            "max_wal_size=16GB",
            "wal_keep_size=2GB",
            "checkpoint_timeout=1h",
            "random_page_cost=1.1",
            "jit=off");

    private PostgresServer() {}

    /** Returns the command of a server that runs in {@code directory}. With a {@code primaryPort} other than its own, it is a standby. */
    public static List<String> prepareCommand(Path directory, int port, int primaryPort, List<String> settings) {
        List<String> command = new ArrayList<>();
        // PostgreSQL runs only as an unprivileged user.
        if (System.getProperty("user.name").equals("root")) {
            transferDirectory(directory);
            command.addAll(List.of("setpriv", "--reuid=" + UNPRIVILEGED_USER, "--regid=65534", "--clear-groups"));
        }
        command.addAll(List.of(
                "sh",
                "-c",
                START_SCRIPT,
                "sh",
                PACKAGE.installProgram().resolveSibling("").toString()));
        command.addAll(List.of(port == primaryPort ? "" : Integer.toString(primaryPort), "--port=" + port));
        SETTINGS.forEach(setting -> command.add("--" + setting));
        settings.forEach(setting -> command.add("--" + setting));
        return command;
    }

    public static Connection openConnection(int port) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://%s:%d/postgres?user=postgres&prepareThreshold=-1".formatted(NodeLayout.HOST, port));
    }

    public static void executeStatements(int port, String sql) {
        try (Connection connection = openConnection(port);
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
        } catch (SQLException e) {
            throw new BenchException("PostgreSQL refused " + sql + ": " + e.getMessage(), e);
        }
    }

    /** Returns the type of a vector column. A vector that fits in a page stays in its row, which saves a lookup for each. */
    public static String formatVectorType(int dimension) {
        return "vector(" + Math.max(1, dimension) + ")" + (dimension <= 1_536 ? " STORAGE PLAIN" : "");
    }

    private static void transferDirectory(Path directory) {
        try {
            Files.createDirectories(directory);
            Files.setPosixFilePermissions(
                    directory.resolve("..").normalize(), PosixFilePermissions.fromString("rwx--x--x"));
            Files.setOwner(
                    directory,
                    directory.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName(UNPRIVILEGED_USER));
        } catch (IOException e) {
            throw new BenchException("cannot give " + directory + " to the user " + UNPRIVILEGED_USER + ": " + e, e);
        }
    }
}
