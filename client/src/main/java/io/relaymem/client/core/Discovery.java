package io.relaymem.client.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.relaymem.api.Credentials;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.RequestException;
import io.relaymem.client.ClientOptions;
import io.relaymem.client.core.ClusterLayout.SlotRange;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Learns all clusters and their nodes, or a status, from any one node. */
public final class Discovery {
    private static final int SOCKET_TIMEOUT_MS = 3_000;
    private static final int MAX_REPLY_BYTES = 4 << 20;
    private static final int NODE_ID_LENGTH = 40;
    private static final int CLUSTER_KEY_LENGTH = 32;
    private static final int ID_COLUMN = 0;
    private static final int ADDRESS_COLUMN = 1;
    private static final int LEADER_ID_COLUMN = 3;
    private static final int FIRST_SLOT_COLUMN = 8;

    private Discovery() {}

    /** Asks each of {@code seeds} in turn, blocking, and throws {@link RequestException} if none answers. */
    public static List<ClusterLayout> discoverClusters(List<InetSocketAddress> seeds, ClientOptions options) {
        return discoverClusters(seeds, options, new KnownClusters());
    }

    /** Skips the nodes that {@code knownClusters} does not admit, and records the result there. */
    public static List<ClusterLayout> discoverClusters(
            List<InetSocketAddress> seeds, ClientOptions options, KnownClusters knownClusters) {
        return queryAnyNode(seeds, options, replies -> readLayout(replies, knownClusters), "CLUSTER", "NODES");
    }

    /** Parses the replies to {@code CLUSTER INFO} and {@code CLUSTER NODES}, which may block to resolve names. */
    static List<ClusterLayout> readLayout(String replies, KnownClusters knownClusters) throws IOException {
        ClusterIdentity source = requireAdmitted(replies, knownClusters);
        List<ClusterLayout> clusters = parseNodeTable(replies);
        knownClusters.recordLayout(clusters, source);
        return clusters;
    }

    private static @Nullable ClusterIdentity requireAdmitted(String replies, KnownClusters knownClusters)
            throws IOException {
        ClusterIdentity identity = ClusterIdentity.parseIdentity(replies).orElse(null);
        if (identity != null && !knownClusters.admitSource(identity)) {
            throw new IOException("the node belongs to another cluster");
        }
        return identity;
    }

    /** Returns the status of the first of {@code nodes} that answers and that {@code knownClusters} admits. */
    public static JsonNode fetchStatus(
            List<InetSocketAddress> nodes, ClientOptions options, KnownClusters knownClusters) {
        return fetchJson(nodes, options, knownClusters, "MEM.STATUS");
    }

    /** Like {@link #fetchStatus}, for any idempotent {@code command} that replies with JSON. It throws an error that is not retryable. */
    public static JsonNode fetchJson(
            List<InetSocketAddress> nodes, ClientOptions options, KnownClusters knownClusters, String... command) {
        ReplyParser<JsonNode> parser = replies -> {
            requireAdmitted(replies, knownClusters);
            return parseJson(replies);
        };
        return queryAnyNode(nodes, options, parser, command);
    }

    private static <T> T queryAnyNode(
            List<InetSocketAddress> seeds, ClientOptions options, ReplyParser<T> parser, String... command) {
        List<String> failures = new ArrayList<>();
        for (InetSocketAddress seed : seeds) {
            try {
                return parser.parseReplies(fetchReplies(seed, options.credentials(), command));
            } catch (IOException | IllegalArgumentException e) {
                failures.add(Addresses.formatAddress(seed) + " (" + e.getMessage() + ")");
            }
        }
        throw new RequestException(ErrorCode.NO_QUORUM, "no relaymem RESP port answered at " + failures);
    }

    private static String fetchReplies(InetSocketAddress seed, Credentials credentials, String... command)
            throws IOException {
        OutputBuffer commands = new OutputBuffer();
        String token = credentials.readCurrentToken();
        if (token != null) {
            RespEncoder.encodeCommand(commands, "AUTH", token);
        }
        RespEncoder.encodeCommand(commands, "CLUSTER", "INFO");
        RespEncoder.encodeCommand(commands, command);
        RespEncoder.encodeCommand(commands, "QUIT");
        try (Socket socket = new Socket()) {
            // The name may have a new address by now.
            socket.connect(new InetSocketAddress(seed.getHostString(), seed.getPort()), SOCKET_TIMEOUT_MS);
            socket.setSoTimeout(SOCKET_TIMEOUT_MS);
            try (Socket stream = ClientTls.wrapSocket(socket, seed, credentials)) {
                stream.getOutputStream().write(commands.getArray(), 0, commands.getLength());
                return new String(stream.getInputStream().readNBytes(MAX_REPLY_BYTES), UTF_8);
            }
        }
    }

    private static JsonNode parseJson(String replies) throws IOException {
        String reply = replies.lines()
                .filter(line -> line.startsWith("{") || line.startsWith("-"))
                .findFirst()
                .orElseThrow(() -> new IOException("the reply is not a JSON object"));
        if (reply.startsWith("{")) {
            return new ObjectMapper().readTree(reply);
        }
        AttemptError refusal = RespReplies.parseError(reply.substring(1));
        if (refusal.code().isRetryable()) {
            throw new IOException(refusal.code() + ": " + refusal.message());
        }
        throw new RequestException(refusal.code(), refusal.message());
    }

    static List<ClusterLayout> parseNodeTable(String replies) throws IOException {
        if (replies.startsWith("HTTP/")) {
            throw new IOException("this is an HTTP port");
        }
        Optional<AttemptError> refusal = replies.lines()
                .filter(line -> line.startsWith("-"))
                .findFirst()
                .map(line -> RespReplies.parseError(line.substring(1)));
        if (refusal.isPresent() && refusal.get().code() == ErrorCode.UNAUTHENTICATED) {
            throw new RequestException(ErrorCode.UNAUTHENTICATED, refusal.get().message());
        }
        if (refusal.isEmpty() && !replies.matches("(?s).*\n\r\n(\\+OK\r\n)?")) {
            throw new IOException("the reply to CLUSTER NODES is incomplete");
        }
        List<String[]> rows = replies.lines()
                .map(line -> line.strip().split(" ", -1))
                .filter(row -> row.length >= FIRST_SLOT_COLUMN)
                .toList();
        List<ClusterLayout> clusters = rows.stream()
                .filter(row -> row.length > FIRST_SLOT_COLUMN)
                .map(leader -> parseCluster(leader, rows))
                .toList();
        if (clusters.isEmpty()) {
            throw new IOException(
                    refusal.map(AttemptError::message).orElse("the reply to CLUSTER NODES assigns no slots"));
        }
        return clusters;
    }

    /** Parses a text such as {@code 0-99,200-299}, which may be empty. */
    static List<ClusterLayout.SlotRange> parseSlotRanges(String text) {
        return Stream.of(text.split(","))
                .filter(range -> !range.isEmpty())
                .map(Discovery::parseSlotRange)
                .toList();
    }

    private static ClusterLayout parseCluster(String[] leader, List<String[]> rows) {
        Stream<String[]> followers = rows.stream().filter(row -> row[LEADER_ID_COLUMN].equals(leader[ID_COLUMN]));
        // A node's id is a hash of its cluster's name, and then its number.
        String id = leader[ID_COLUMN];
        return new ClusterLayout(
                id.length() == NODE_ID_LENGTH ? id.substring(0, CLUSTER_KEY_LENGTH) : id,
                Stream.concat(Stream.<String[]>of(leader), followers)
                        .map(row -> Addresses.parseAddress(row[ADDRESS_COLUMN].replaceFirst("@.*", "")))
                        .toList(),
                Stream.of(leader)
                        .skip(FIRST_SLOT_COLUMN)
                        .map(Discovery::parseSlotRange)
                        .toList());
    }

    static SlotRange parseSlotRange(String range) {
        String[] bounds = range.split("-", 2);
        return new SlotRange(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]));
    }

    private interface ReplyParser<T> {
        T parseReplies(String replies) throws IOException;
    }
}
