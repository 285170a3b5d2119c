package io.relaymem.bench.workload;

/** The client through which the generator sends its requests. */
public enum ClientType {
    JAVA,
    /** Many independent clients that behave like stock Redis cluster clients. */
    PLAIN
}
