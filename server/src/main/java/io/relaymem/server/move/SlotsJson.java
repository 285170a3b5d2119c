package io.relaymem.server.move;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.config.SlotRange;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.engine.move.IncomingMove;
import io.relaymem.engine.move.Move;
import io.relaymem.engine.move.OutgoingMove;
import io.relaymem.engine.move.SlotEntries;
import io.relaymem.engine.move.SlotEntry;
import io.relaymem.engine.move.SlotTable;
import java.util.BitSet;
import java.util.Locale;

/** The body of {@code GET /v1/slots}. */
final class SlotsJson {
    private SlotsJson() {}

    static String renderTable(
            SlotTable table, long index, MemoryEngine engine, SlotMover.Progress progress, boolean isUnconfirmed) {
        ObjectNode body = JsonNodeFactory.instance
                .objectNode()
                .put("cluster", table.clusterName())
                .put("index", index)
                .put("unconfirmed", isUnconfirmed)
                .put("problem", progress.problem());
        ArrayNode ranges = body.putArray("ranges");
        for (SlotEntries.Run run : table.entries().getRuns()) {
            SlotEntry entry = run.entry();
            BitSet slots = new BitSet();
            slots.set(run.first(), run.last() + 1);
            ObjectNode range = ranges.addObject();
            range.putArray("slots").add(run.first()).add(run.last());
            range.put("state", entry.state().name().toLowerCase(Locale.ROOT))
                    .put("version", entry.version())
                    .put(
                            "owner",
                            entry.owner().cluster().isEmpty()
                                    ? null
                                    : entry.owner().cluster())
                    .put("bytes", engine.estimateSlotBytes(slots));
        }
        OutgoingMove outgoing = table.outgoing();
        if (outgoing == null) {
            body.putNull("outgoing");
        } else {
            putMove(body.putObject("outgoing"), outgoing.move())
                    .put("to", outgoing.move().target())
                    .put("phase", describePhase(outgoing))
                    .put("copied_bytes", progress.copiedBytes())
                    .put("total_bytes", engine.estimateSlotBytes(outgoing.move().slots()))
                    .put("problem", progress.problem());
        }
        ArrayNode incoming = body.putArray("incoming");
        for (IncomingMove record : table.incoming()) {
            putMove(incoming.addObject(), record.move())
                    .put("from", record.move().source());
        }
        return body.put("last_failure", table.lastFailure().isEmpty() ? null : table.lastFailure())
                .toString();
    }

    private static String describePhase(OutgoingMove outgoing) {
        if (outgoing.isAbortRequested()) {
            return "aborting";
        }
        return outgoing.seal() == null ? "copying" : "sealed";
    }

    private static ObjectNode putMove(ObjectNode output, Move move) {
        ArrayNode slots = output.putArray("slots");
        SlotRange.fromBitSet(move.slots())
                .forEach(range -> slots.addArray().add(range.first()).add(range.last()));
        return output.put("version", move.version());
    }
}
