package io.relaymem.cli.data;

import com.google.common.io.ByteStreams;
import io.relaymem.api.Limits;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/** An input that can be read only once, and that is therefore identified by the part that has been read. */
final class PipeInput extends InputStream {
    /** The first bytes of an input. {@code checksum} joins two CRCs with different polynomials. */
    record Prefix(long byteCount, long checksum) {}

    private final CRC32 highChecksum = new CRC32();
    private final CRC32C lowChecksum = new CRC32C();
    private InputStream source;
    private long byteCount;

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

    /** Compares without consuming: the bytes wait in a temporary file, because they may exceed the heap. */
    boolean startsWith(Prefix expected) throws IOException {
        FileChannel spool = FileChannel.open(
                Files.createTempFile("relaymem-import-", ".spool"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
        PipeInput start = new PipeInput(ByteStreams.limit(source, expected.byteCount()));
        source = new SequenceInputStream(Channels.newInputStream(spool), source);
        start.transferTo(Channels.newOutputStream(spool));
        spool.position(0);
        return start.getConsumedPrefix().equals(expected);
    }

    Prefix getConsumedPrefix() {
        return new Prefix(byteCount, highChecksum.getValue() << Integer.SIZE | lowChecksum.getValue());
    }

    @Override
    public int read() throws IOException {
        byte[] value = new byte[1];
        return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        int readCount = source.read(buffer, offset, length);
        if (readCount > 0) {
            highChecksum.update(buffer, offset, readCount);
            lowChecksum.update(buffer, offset, readCount);
            byteCount += readCount;
        }
        return readCount;
    }

    @Override
    public void close() throws IOException {
        source.close();
    }
}
