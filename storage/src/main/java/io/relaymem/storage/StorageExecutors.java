package io.relaymem.storage;

import java.util.concurrent.Executor;

/**
 * Where storage runs. Each executor runs one task at a time, in order, and never within the call that submits it.
 *
 * @param replica runs the callbacks to the replica
 * @param wal writes and fsyncs WAL batches
 * @param housekeeping prepares and releases WAL segments
 * @param snapshot writes, reads and loads snapshots
 */
public record StorageExecutors(Executor replica, Executor wal, Executor housekeeping, Executor snapshot) {}
