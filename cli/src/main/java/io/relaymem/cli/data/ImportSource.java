package io.relaymem.cli.data;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import io.relaymem.cluster.support.StateDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.apache.commons.io.input.TeeInputStream;
import org.jspecify.annotations.Nullable;

/** The input of an import, which is read twice: for validation, and for the writes. A pipe is copied to an unlinked file. */
final class ImportSource implements Closeable {
    /** Reads an input to its end. */
    interface Validator {
        void validateInput(InputStream input) throws IOException;
    }

    private final FileChannel content;
    private final @Nullable InputStream pipe;
    private final Path checkpointDirectory;

    private ImportSource(FileChannel content, @Nullable InputStream pipe, Path checkpointDirectory) {
        this.content = content;
        this.pipe = pipe;
        this.checkpointDirectory = checkpointDirectory;
    }

    /** The name {@code -} is standard input. */
    static ImportSource openFile(Path file) throws IOException {
        if (file.toString().equals("-")) {
            return openPipe(System.in);
        }
        if (!Files.isRegularFile(file)) {
            return openPipe(Files.newInputStream(file));
        }
        Path parent = file.toAbsolutePath().resolveSibling("");
        return new ImportSource(
                FileChannel.open(file), null, Files.isWritable(parent) ? parent : StateDirectory.getPath());
    }

    private static ImportSource openPipe(InputStream pipe) throws IOException {
        FileChannel spool = FileChannel.open(
                Files.createTempFile("relaymem-import-", ".spool"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
        return new ImportSource(spool, pipe, StateDirectory.getPath());
    }

    Path getCheckpointDirectory() {
        return checkpointDirectory;
    }

    /** Returns the SHA-256 of the content. A pipe is validated as it arrives, so a bad line fails at once. */
    HashCode validateContent(Validator validator) throws IOException {
        OutputStream spool = Channels.newOutputStream(content);
        HashingInputStream input = new HashingInputStream(
                Hashing.sha256(), pipe == null ? readContent() : new TeeInputStream(pipe, spool));
        validator.validateInput(input);
        return input.hash();
    }

    /** Returns the content from its start. A pipe must have been validated. */
    InputStream readContent() throws IOException {
        return CloseShieldInputStream.wrap(Channels.newInputStream(content.position(0)));
    }

    @Override
    public void close() throws IOException {
        try (content) {
            if (pipe != null) {
                pipe.close();
            }
        }
    }
}
