package io.relaymem.storage;

/** A condition under which the node must not run. The message is one line for the operator. */
public final class StorageException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public StorageException(String message) {
        super(message);
    }

    public StorageException(String message, Throwable cause) {
        super(message + ": " + cause, cause);
    }
}
