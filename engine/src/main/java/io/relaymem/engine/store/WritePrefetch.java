package io.relaymem.engine.store;

import io.relaymem.engine.offheap.Prefetcher;
import java.util.Arrays;

/**
 * Loads the memory that applying some commands will access. A write has a chain of about six dependent cache misses, and
 * running each stage for all commands overlaps the chains. One thread reuses an instance, as the writer of the commands' partitions.
 */
public final class WritePrefetch {
    /** The lines of one stage of this many commands fit the {@link Prefetcher}, and those of all stages the L2 cache. */
    public static final int MAX_COMMAND_COUNT = 16;

    private final Prefetcher prefetcher = new Prefetcher();
    private final PreparedCommand[] commands = new PreparedCommand[MAX_COMMAND_COUNT];
    private int commandCount;

    public void addCommand(PreparedCommand command) {
        commands[commandCount++] = command;
    }

    /** Prefetches for the added commands, and removes them. */
    public void runStages() {
        for (int i = 0; i < commandCount; i++) {
            commands[i].queueNamespaceSlot(prefetcher);
        }
        prefetcher.loadLines();
        int existingCount = 0;
        for (int i = 0; i < commandCount; i++) {
            commands[i].queueNamespace(prefetcher);
            if (commands[i].hasNamespace()) {
                commands[existingCount++] = commands[i];
            }
        }
        prefetcher.loadLines();
        runNamespaceStages(existingCount);
        clear();
    }

    public void clear() {
        Arrays.fill(commands, 0, commandCount, null);
        commandCount = 0;
    }

    private void runNamespaceStages(int count) {
        for (int i = 0; i < count; i++) {
            commands[i].queueDirectories(prefetcher);
        }
        prefetcher.loadLines();
        for (int i = 0; i < count; i++) {
            commands[i].queueIdSlot(prefetcher);
        }
        prefetcher.loadLines();
        for (int i = 0; i < count; i++) {
            commands[i].queueRecord(prefetcher);
        }
        prefetcher.loadLines();
        for (int i = 0; i < count; i++) {
            commands[i].queueIndexEntries(prefetcher);
        }
        // The roots of the expiry trees are loaded together with the index entries.
        for (int depth = 0, remainingCount = count; remainingCount > 0; depth++) {
            remainingCount = queueExpiryNodes(remainingCount, depth);
            prefetcher.loadLines();
        }
    }

    /** Moves the commands that have deeper nodes to the front, and returns their number. */
    private int queueExpiryNodes(int count, int depth) {
        int remainingCount = 0;
        for (int i = 0; i < count; i++) {
            if (commands[i].queueExpiryNodes(depth, prefetcher)) {
                commands[remainingCount++] = commands[i];
            }
        }
        return remainingCount;
    }
}
