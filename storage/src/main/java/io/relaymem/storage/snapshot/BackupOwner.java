package io.relaymem.storage.snapshot;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** The cluster whose data a backup holds: its name, and its hash slots in a canonical form such as {@code 0-8191}. */
public record BackupOwner(String clusterName, String slots) {
    /** The slots contain no space, so the name may. */
    static BackupOwner decode(ByteBuffer input) {
        String text = StandardCharsets.UTF_8.decode(input).toString();
        int separator = text.lastIndexOf(' ');
        return new BackupOwner(text.substring(0, Math.max(0, separator)), text.substring(separator + 1));
    }

    byte[] encode() {
        return (clusterName + " " + slots).getBytes(StandardCharsets.UTF_8);
    }

    @Override
    public String toString() {
        return "cluster " + clusterName + " with the slots " + slots;
    }
}
