package io.relaymem.storage.file;

import java.io.IOException;

/** Stored or transferred bytes are missing, or differ from what was written. */
public final class CorruptionException extends IOException {
    private static final long serialVersionUID = 1;

    public CorruptionException(String message) {
        super(message);
    }

    /** Reports that a decoder rejected {@code subject}. */
    public CorruptionException(String subject, RuntimeException cause) {
        super(subject + " is malformed: " + cause, cause);
    }
}
