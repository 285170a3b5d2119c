package io.relaymem.engine.copy;

/** An export has missed changes, so its copy must start again. */
public final class ExportInterruptedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ExportInterruptedException(String message) {
        super(message);
    }
}
