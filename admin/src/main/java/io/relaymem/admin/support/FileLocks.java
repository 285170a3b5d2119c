package io.relaymem.admin.support;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;

/** Mutual exclusion among the threads and processes that change the same files. */
public final class FileLocks {
    /** A file lock excludes only other processes. */
    private static final Map<Path, ReentrantLock> THREAD_LOCKS = new ConcurrentHashMap<>();

    private FileLocks() {}

    /** Runs {@code action} while it holds the lock on {@code lockFile}, which is created with its directory if absent. */
    public static void runLocked(Path lockFile, Runnable action) throws IOException {
        Path directory = Files.createDirectories(lockFile.toAbsolutePath().resolveSibling(""));
        Path realFile = directory.toRealPath().resolve(lockFile.getFileName());
        ReentrantLock threadLock = THREAD_LOCKS.computeIfAbsent(realFile, _ -> new ReentrantLock());
        threadLock.lock();
        try (FileChannel channel = FileChannel.open(realFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                FileLock _ = channel.lock()) {
            action.run();
        } finally {
            threadLock.unlock();
        }
    }
}
