package io.relaymem.server.warmup;

import static io.relaymem.server.warmup.WarmupData.formatMemoryId;
import static io.relaymem.server.warmup.WarmupData.formatTag;
import static io.relaymem.server.warmup.WarmupData.formatText;

import com.google.common.collect.Lists;
import io.relaymem.api.Limits;
import io.relaymem.api.RequestIds;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Formats pipelines of the common requests. The last request of each makes the server close the connection. */
final class WarmupPipelines {
    static final int ROUNDS_PER_PIPELINE = 10;
    private static final int WRITE_PIPELINE_ROUND_FACTOR = 5;

    private final WarmupData data;
    private final String jsonVector;
    private final int vectorSizeFactor;
    private int roundCount;

    WarmupPipelines(int dimension) {
        data = new WarmupData(dimension);
        vectorSizeFactor = Math.ceilDiv(dimension, Limits.DEFAULT_DIMENSION);
        jsonVector = Collections.nCopies(dimension, "0.12345678").toString();
    }

    String formatRespPipeline() {
        boolean ordered = roundCount / ROUNDS_PER_PIPELINE % 3 == 0;
        return formatCommand("CLIENT", "UNORDERED", ordered ? "OFF" : "ON")
                + formatRounds(round -> formatRespRound(round) + (ordered ? "" : formatProbes(round)))
                + formatCommand("QUIT");
    }

    /** Formats concurrent writes, which share batches. */
    String formatWritePipeline() {
        return formatCommand("CLIENT", "UNORDERED", "ON")
                + Stream.generate(() -> formatRounds(round -> formatWrites(round, round % vectorSizeFactor == 0)))
                        .limit(WRITE_PIPELINE_ROUND_FACTOR)
                        .collect(Collectors.joining())
                + formatCommand("QUIT");
    }

    /** Lowers {@code count} for long vectors, which bounds the time and the memory of that many pipelines with vectors. */
    int scaleCount(int count) {
        return Math.ceilDiv(count, vectorSizeFactor);
    }

    String formatHttpPipeline() {
        return formatRounds(this::formatHttpRound)
                + "GET /v1/status HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
    }

    static String formatBadRespPipeline() {
        return formatBadBatches(operations -> formatCommand("MEM.BATCH", "n", "REQID", "r", operations))
                + formatCommand("QUIT");
    }

    static String formatBadHttpPipeline() {
        return formatBadBatches(operations -> formatPost("batch", "'operations':" + operations)) + "malformed\r\n\r\n";
    }

    /** Formats a syntax error, and a wrong type in a request that is large enough to be parsed in the background. */
    private static String formatBadBatches(UnaryOperator<String> formatter) {
        return formatter.apply("[{") + formatter.apply("\t".repeat(Limits.MAX_REQUEST_BYTES / 16) + "[7]");
    }

    private String formatRounds(IntFunction<String> formatter) {
        roundCount += ROUNDS_PER_PIPELINE;
        return IntStream.range(roundCount - ROUNDS_PER_PIPELINE, roundCount)
                .mapToObj(formatter)
                .collect(Collectors.joining());
    }

    private String formatWrites(int round, boolean hasVector) {
        List<String> remember = Lists.newArrayList(
                "MEM.REMEMBER",
                "n",
                formatMemoryId(round),
                "REQID",
                RequestIds.generateId(),
                "TEXT",
                formatText(round),
                "TAG",
                formatTag(round),
                "TAG",
                formatTag(round / 2));
        if (hasVector) {
            Collections.addAll(remember, "VECTOR", data.getBinaryVector(round));
        }
        return formatCommand(remember.toArray(String[]::new))
                + formatCommand("MEM.FORGET", "n", formatMemoryId(3 * round + 1), "REQID", "f" + round);
    }

    private String formatRespRound(int round) {
        String id = formatMemoryId(round);
        return formatWrites(round, /* hasVector= */ true)
                + formatCommand("MEM.GET", "n", id)
                + formatCommand("MEM.LIST", "n", "TAG", formatTag(round), "LIMIT", "10")
                + formatCommand("MEM.SEARCH", "n", "VECTOR", data.getBinaryVector(2 * round), "K", "10");
    }

    private static String formatProbes(int round) {
        return formatCommand("MEM.PROBE", "n", "m")
                + formatCommand("MEM.PROBED", "ONCE", "MEM.GET", "n", formatMemoryId(round));
    }

    private String formatHttpRound(int round) {
        String id = "'id':'" + formatMemoryId(round) + "'";
        return formatPost(
                        "remember",
                        id + ",'request_id':'r" + round + "','text':'text','tags':['t'],'vector':" + jsonVector)
                + formatPost("get", id + ",'with_vector':true")
                + formatPost("list", "'tags':['t'],'limit':1")
                + formatPost("search", "'k':1,'vector':" + jsonVector);
    }

    private static String formatCommand(String... arguments) {
        StringBuilder command = new StringBuilder("*" + arguments.length + "\r\n");
        for (String argument : arguments) {
            command.append('$')
                    .append(argument.length())
                    .append("\r\n")
                    .append(argument)
                    .append("\r\n");
        }
        return command.toString();
    }

    private static String formatPost(String operation, String singleQuotedFields) {
        String body = ("{'namespace':'n'," + singleQuotedFields + "}").replace('\'', '"');
        return "POST /v1/" + operation + " HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"
                + "Content-Length: " + body.length() + "\r\n\r\n" + body;
    }
}
