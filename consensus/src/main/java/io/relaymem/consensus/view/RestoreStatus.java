package io.relaymem.consensus.view;

/**
 * The backup from which the cluster was last restored.
 *
 * @param firstIndex the index of the first entry after the backup, or 0 until it is applied
 * @param unchanged whether this node knows that it has applied no write since the backup
 */
public record RestoreStatus(String backupId, long backupIndex, long firstIndex, boolean unchanged) {}
