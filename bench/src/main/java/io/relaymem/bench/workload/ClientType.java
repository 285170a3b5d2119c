package io.relaymem.bench.workload;

/** The client through which the generator sends its requests. */
public enum ClientType {
    /** The core of the Java client, through callbacks on the generator's own event loops. */
    JAVA,
    /** The Java client's public API, with its own I/O thread, strings and futures. */
    API,
    /** Many independent clients that behave like stock Redis cluster clients. */
    PLAIN
}
