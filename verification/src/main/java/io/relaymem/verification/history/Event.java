package io.relaymem.verification.history;

import java.util.List;
import java.util.Locale;

/** A fault, a repair or a migration step. */
public record Event(long time, EventKind kind, List<Integer> nodes, String detail) implements HistoryRecord {
    public String describe() {
        return (kind.name().toLowerCase(Locale.ROOT).replace('_', ' ')
                        + (nodes.isEmpty() || kind == EventKind.CUT_LINKS ? "" : " " + nodes) + " " + detail)
                .strip();
    }
}
