package io.relaymem.server.move;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.engine.move.SlotTable;
import io.relaymem.server.peer.ClusterSecret;
import io.relaymem.server.security.TokenEntry;
import java.nio.file.Path;
import java.util.HexFormat;

/**
 * The keys with which a source's nodes authenticate to a target. Nodes store no operator token, so all of them derive the key from
 * their cluster's secret, and an operator's request registers its hash at the target.
 */
final class MoveKeys {
    private MoveKeys() {}

    /** Reads {@code secretFile}. The key reveals nothing about the secret, and is useless at any other cluster. */
    static String deriveKey(Path secretFile, String target) {
        return HexFormat.of()
                .formatHex(ClusterSecret.readSecret(secretFile)
                        .computeProof("slot moves to ".getBytes(UTF_8), target.getBytes(UTF_8)));
    }

    static boolean isAdmitted(SlotTable table, String key) {
        String keyHash = TokenEntry.hashToken(key);
        return table.sourceKeys().stream().anyMatch(known -> known.keyHash().equals(keyHash));
    }
}
