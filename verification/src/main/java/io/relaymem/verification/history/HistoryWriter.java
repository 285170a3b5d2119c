package io.relaymem.verification.history;

import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Streams records to a history file. Thread-safe. A write failure is reported by {@link #readFile} and {@link #close}. */
public final class HistoryWriter implements AutoCloseable {
    private static final int BUFFER_BYTES = 1 << 18;

    private final Path file;
    private final OutputStream output;
    private final boolean killTolerant;
    private @Nullable IOException failure;

    private HistoryWriter(Path file, boolean killTolerant) {
        this.file = file;
        this.killTolerant = killTolerant;
        try {
            if (killTolerant && Files.exists(file) && Files.size(file) > 0) {
                HistoryFormat.requireHeader(file);
                truncateIncompleteLine(file);
            } else {
                Files.createDirectories(
                        Objects.requireNonNull(file.toAbsolutePath().getParent()));
                Files.writeString(file, HistoryFormat.HEADER + "\n");
            }
            // Unlike a channel, this stream is not closed by the interrupt of one writing thread.
            output = new BufferedOutputStream(new FileOutputStream(file.toFile(), true), BUFFER_BYTES);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot open history file " + file + ": " + e, e);
        }
    }

    /** Creates or replaces {@code file}; records are buffered. */
    public static HistoryWriter create(Path file) {
        return new HistoryWriter(file, false);
    }

    /** Creates or continues {@code file}; records are not buffered, and writes are recorded before they are sent. */
    public static HistoryWriter openKillTolerant(Path file) {
        return new HistoryWriter(file, true);
    }

    private static void truncateIncompleteLine(Path file) throws IOException {
        try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
            for (long length = content.length(); length > 0; length--) {
                content.seek(length - 1);
                if (content.read() == '\n') {
                    content.setLength(length);
                    return;
                }
            }
        }
    }

    public Path getFile() {
        return file;
    }

    /** Records a call that is about to be sent. This can wait for the disk, so the attempt starts after it. */
    public void beginAttempt(int node, Protocol protocol, Call call) {
        if (killTolerant && call instanceof WriteCall write) {
            append(new WriteIntent(node, protocol, HistoryClock.getMicros(), write));
        }
    }

    public void append(HistoryRecord record) {
        try {
            writeLine(HistoryFormat.encodeRecord(record));
        } catch (IOException e) {
            synchronized (this) {
                failure = e;
            }
        }
    }

    private synchronized void writeLine(byte[] line) throws IOException {
        output.write(line);
        output.write('\n');
        if (killTolerant) {
            output.flush();
        }
    }

    /** Runs {@code reader} on the file while appends are blocked, so that it sees no incomplete line. */
    public synchronized <T> T readFile(Function<Path, T> reader) {
        flush();
        return reader.apply(file);
    }

    private synchronized void flush() {
        try {
            if (failure != null) {
                throw failure;
            }
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write history file " + file + ": " + e, e);
        }
    }

    @Override
    public synchronized void close() {
        try (output) {
            flush();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot close history file " + file + ": " + e, e);
        }
    }
}
