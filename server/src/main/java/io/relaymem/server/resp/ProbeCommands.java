package io.relaymem.server.resp;

import io.relaymem.api.Limits;
import io.relaymem.api.parse.RequestErrors;
import io.relaymem.api.parse.RequestKind;
import io.relaymem.api.probe.ReportHeader;
import io.relaymem.consensus.view.ReportView;
import io.relaymem.server.probe.NodeReports;
import io.relaymem.server.reply.ReplyBuffer;
import io.relaymem.server.request.BarrierKeys;
import io.relaymem.server.security.ClientIdentity;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The syntax of {@code MEM.PROBE} and {@code MEM.PROBED}, and the encoding of reports. */
final class ProbeCommands {
    static final String PROBE = "MEM.PROBE";
    static final String PROBED_RECALL = "MEM.PROBED";

    private static final int MAX_NAMESPACE_COUNT = 1_024;
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    /** For each length, an array that holds one namespace at a time, so that a probe allocates none. */
    private static final ThreadLocal<byte[][]> NAMESPACE_ARRAYS = ThreadLocal.withInitial(() -> {
        byte[][] arrays = new byte[Limits.MAX_NAME_BYTES + 1][];
        Arrays.setAll(arrays, byte[]::new);
        return arrays;
    });

    /** How a data command's freshness is established. */
    enum Mode {
        NOT_PROBED,
        ONCE,
        REPEAT
    }

    private ProbeCommands() {}

    /** Checks a {@code MEM.PROBE}. Returns the encoder of its reply, which must run before {@code arguments} changes. */
    static Consumer<ReplyBuffer> prepareReport(
            RespArguments arguments, ClientIdentity identity, NodeReports reports, RespFormat format) {
        Predicate<byte[]> readFilter = identity.createReadFilter();
        int namespaceCount = arguments.getCount() - 1;
        if (namespaceCount > MAX_NAMESPACE_COUNT) {
            throw RequestErrors.createTooLarge(PROBE, MAX_NAMESPACE_COUNT, "namespaces");
        }
        ReportView view = reports.getView();
        return new ReportEncoder(arguments, readFilter, view, reports.createHeader(view), format);
    }

    /** Not a lambda, whose creation is a native call under a node's trap limits (journal/failover-warm-up.md). */
    private record ReportEncoder(
            RespArguments arguments,
            Predicate<byte[]> readFilter,
            ReportView view,
            ReportHeader header,
            RespFormat format)
            implements Consumer<ReplyBuffer> {
        @Override
        public void accept(ReplyBuffer buffer) {
            byte[][] arrays = NAMESPACE_ARRAYS.get();
            int namespaceCount = arguments.getCount() - 1;
            beginReport(format.beginReply(buffer), header, namespaceCount);
            for (int argumentIndex = 1; argumentIndex <= namespaceCount; argumentIndex++) {
                long index = ReportHeader.NO_INDEX;
                if (arguments.getLength(argumentIndex) < arrays.length) {
                    byte[] namespace = arguments.copyBytes(argumentIndex, arrays[arguments.getLength(argumentIndex)]);
                    if (readFilter.test(namespace)) {
                        index = view.getReportedIndex(BarrierKeys.computeNamespaceHash(namespace));
                    }
                }
                writeIndex(buffer, index);
            }
            buffer.writeLineEnd();
        }
    }

    /** Removes the prefix of a {@code MEM.PROBED} from {@code arguments}, which leaves a recall command. */
    static Mode removePrefix(RespArguments arguments, RespFormat format) {
        if (format.isOrdered()) {
            throw RequestErrors.createInvalid("MEM.PROBED needs CLIENT UNORDERED ON");
        }
        Mode mode = arguments.matchesKeyword(1, Mode.ONCE.name()) ? Mode.ONCE : Mode.REPEAT;
        if (!arguments.matchesKeyword(1, mode.name())) {
            throw RequestErrors.createInvalid("MEM.PROBED needs ONCE or REPEAT before the recall command");
        }
        arguments.removeFirst(2);
        return mode;
    }

    static RequestKind getRecallKind(RespArguments arguments) {
        RequestKind kind = RespRequestParser.findKind(arguments);
        if (kind == null || kind.isWrite()) {
            throw RequestErrors.createInvalid("MEM.PROBED needs a recall command");
        }
        return kind;
    }

    /** Writes a report up to its indexes. Those and a line end must follow. */
    static void beginReport(RespWriter writer, ReportHeader header, int namespaceCount) {
        writer.writeBulkHeader(ReportHeader.computeReportBytes(namespaceCount));
        writer.buffer().write(header.encode());
    }

    static void writeIndex(ReplyBuffer buffer, long index) {
        int offset = buffer.reserveRange(Long.BYTES);
        LONG.set(buffer.getArray(), offset, index);
        buffer.commitRange(offset + Long.BYTES);
    }
}
