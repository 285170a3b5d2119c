package io.relaymem.server.resp;

import io.relaymem.server.status.StatusSource;
import io.relaymem.server.zone.Zones;
import org.jspecify.annotations.Nullable;

/**
 * Tells a relaymem client that this node's zone has been drained, by ending its connection once. It then reads the zones in its
 * next handshake, instead of at its next periodic refresh. Other clients may not retry, so their connections stay.
 */
final class DrainNotice {
    private final StatusSource statusSource;

    /** The zones at the connection's previous command; null until the client has named itself. */
    private @Nullable Zones knownZones;

    DrainNotice(StatusSource statusSource) {
        this.statusSource = statusSource;
    }

    /** Returns whether the connection must end after the reply to {@code arguments}. */
    @SuppressWarnings("ReferenceEquality") // It runs for each command, and a change replaces the instance.
    boolean isDue(RespArguments arguments) {
        Zones previousZones = knownZones;
        if (previousZones == null && !namesOwnLibrary(arguments)) {
            return false;
        }
        Zones zones = statusSource.getZoneStore().getZones();
        if (zones == previousZones) {
            return false;
        }
        knownZones = zones;
        int nodeId = statusSource.getConfig().nodeId();
        return previousZones != null && !previousZones.isDrained(nodeId) && zones.isDrained(nodeId);
    }

    private static boolean namesOwnLibrary(RespArguments arguments) {
        return arguments.matchesKeyword(0, "CLIENT")
                && arguments.matchesKeyword(2, "LIB-NAME")
                && arguments.getCount() == 4
                && arguments.getText(3).startsWith("relaymem");
    }
}
