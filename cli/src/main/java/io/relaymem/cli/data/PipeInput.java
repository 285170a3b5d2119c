package io.relaymem.cli.data;

import io.relaymem.api.Limits;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** An input that can be read only once, but whose start can be inspected before that. */
final class PipeInput extends InputStream {
    /** Reads any number of bytes from the start of the input. */
    interface Inspector {
        void inspectInput(InputStream start) throws IOException;
    }

    private InputStream source;
    private @Nullable OutputStream spoolOutput;

    PipeInput(InputStream source) {
        this.source = source;
    }

    /** Returns the first line without consuming it. */
    byte[] peekFirstLine() throws IOException {
        source = new BufferedInputStream(source);
        source.mark(Limits.MAX_REQUEST_BYTES + 1);
        ByteArrayOutputStream line = new ByteArrayOutputStream();
        for (int value = source.read();
                value >= 0 && value != '\n' && line.size() < Limits.MAX_REQUEST_BYTES;
                value = source.read()) {
            line.write(value);
        }
        source.reset();
        return line.toByteArray();
    }

    /** The bytes that {@code inspector} reads are not consumed. They wait in a temporary file, because they may exceed the heap. */
    void peekInput(Inspector inspector) throws IOException {
        FileChannel spool = FileChannel.open(
                Files.createTempFile("relaymem-import-", ".spool"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
        spoolOutput = Channels.newOutputStream(spool);
        try {
            inspector.inspectInput(this);
        } finally {
            spoolOutput = null;
            source = new SequenceInputStream(Channels.newInputStream(spool), source);
        }
        spool.position(0);
    }

    @Override
    public int read() throws IOException {
        byte[] value = new byte[1];
        return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        int readCount = source.read(buffer, offset, length);
        if (readCount > 0 && spoolOutput != null) {
            spoolOutput.write(buffer, offset, readCount);
        }
        return readCount;
    }

    @Override
    public void close() throws IOException {
        source.close();
    }
}
