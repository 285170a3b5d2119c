package io.relaymem.consensus.log;

/** A command or a log entry in this node's memory fails its checksum. The node must stop; a start reads the log from the WAL again. */
public final class DamagedEntryException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public DamagedEntryException(String subject) {
        super(subject + " was damaged in this node's memory; restart the node, and test the machine's RAM");
    }
}
