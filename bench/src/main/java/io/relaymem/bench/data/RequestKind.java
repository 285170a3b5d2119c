package io.relaymem.bench.data;

/** The kinds of generated requests. */
public enum RequestKind {
    INSERT,
    REPLACE,
    FORGET,
    GET,
    LIST,
    SEARCH;

    public boolean isWrite() {
        return this == INSERT || this == REPLACE || this == FORGET;
    }
}
