package io.relaymem.storage;

import io.relaymem.consensus.recovery.DivergedException;
import io.relaymem.storage.file.DiskFile;
import io.relaymem.storage.file.OpenMode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** A text file that keeps a node from starting on data that its cluster contradicts. */
record DivergenceMarker(DataDirectory directory) {
    private static final String FILE_NAME = "diverged.txt";
    private static final int MAX_REASON_BYTES = 1024;

    void writeReason(String reason) throws IOException {
        try (DiskFile file = directory.openFile(FILE_NAME, OpenMode.READ_WRITE)) {
            file.write(StandardCharsets.UTF_8.encode(reason + "\n"), 0);
            file.sync();
        }
        directory.sync();
    }

    void deleteIfPresent() throws IOException {
        if (isPresent()) {
            directory.deleteFile(FILE_NAME);
        }
    }

    /** Throws {@link DivergedException} if the marker exists, unless the data files have been removed. */
    void requireNotDiverged() throws IOException {
        if (!isPresent() || directory.listDataFiles().isEmpty()) {
            return;
        }
        try (DiskFile file = directory.openRequiredFile(FILE_NAME)) {
            ByteBuffer reason = Buffers.allocate((int) Math.min(file.getSize(), MAX_REASON_BYTES));
            file.read(reason, 0);
            throw new DivergedException(directory.resolve(FILE_NAME) + " exists: "
                    + StandardCharsets.UTF_8.decode(reason.flip()).toString().strip());
        }
    }

    private boolean isPresent() throws IOException {
        return directory.disk().listFiles(directory.config().dataDirectory()).contains(FILE_NAME);
    }
}
