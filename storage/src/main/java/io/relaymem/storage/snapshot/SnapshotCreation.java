package io.relaymem.storage.snapshot;

import io.relaymem.storage.file.OpenMode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Writes the parts of a captured state in steps of at most one block. */
final class SnapshotCreation {
    private final SnapshotContent.Capture capture;
    private final List<SnapshotContent.Part> capturedParts;
    private final List<PartFile> previousParts;
    private final PartWriter writer;
    private final List<PartFile> parts = new ArrayList<>();

    /** {@code previousParts} are those that the capture may retain. */
    SnapshotCreation(SnapshotContent.Capture capture, List<PartFile> previousParts, PartWriter writer) {
        this.capture = capture;
        this.capturedParts = capture.getParts();
        this.previousParts = previousParts;
        this.writer = writer;
        writer.setWriteMode(OpenMode.DIRECT_BULK, Runnable::run);
    }

    boolean isComplete() {
        return parts.size() == capturedParts.size();
    }

    void writeNextBlock() throws IOException {
        SnapshotContent.Part part = capturedParts.get(parts.size());
        if (part.retained()) {
            parts.add(getPreviousPart(part.id()));
        } else if (capture.read(writer.getBuffer()) < 0) {
            parts.add(writer.finishPart(part.id()));
        } else {
            writer.writeBlockIfFull();
        }
    }

    List<PartFile> getParts() {
        return parts;
    }

    private PartFile getPreviousPart(long id) {
        return previousParts.stream()
                .filter(part -> part.summary().id() == id)
                .findFirst()
                .orElseThrow(
                        () -> new IllegalStateException("retained part " + id + " is not in the previous snapshot"));
    }
}
