package io.relaymem.mcp;

import com.fasterxml.jackson.databind.node.ObjectNode;

/** A JSON-RPC error. */
final class RpcException extends RuntimeException {
    static final int PARSE_ERROR = -32700;
    static final int INVALID_REQUEST = -32600;
    static final int METHOD_NOT_FOUND = -32601;
    static final int INVALID_PARAMS = -32602;
    static final int INTERNAL_ERROR = -32603;
    static final int UNSUPPORTED_PROTOCOL_VERSION = -32022;

    private static final long serialVersionUID = 1;

    private final ObjectNode error;

    RpcException(int code, String message) {
        super(message);
        error = MemoryTools.JSON.createObjectNode().put("code", code).put("message", message);
    }

    /** Returns the response's {@code error} member, to which the caller may add {@code data}. */
    ObjectNode getError() {
        return error;
    }
}
