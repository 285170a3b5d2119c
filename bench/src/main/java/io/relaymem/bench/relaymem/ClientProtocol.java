package io.relaymem.bench.relaymem;

/** The protocol over which the generator sends its requests. */
public enum ClientProtocol {
    RESP,
    HTTP
}
