package io.relaymem.admin;

/** An error reply to an operator's request, or the absence of a reply. */
public final class AdminException extends ClusterException {
    /** The code of a request that got no reply. */
    public static final String UNREACHABLE = "UNREACHABLE";

    /** The code of a request that was not sent, because an unexpected node answers at its address. */
    public static final String WRONG_NODE = "WRONG_NODE";

    private static final long serialVersionUID = 1;

    private final String code;
    private final boolean retryable;

    public AdminException(String code, String message, boolean retryable) {
        super(code + ": " + message);
        this.code = code;
        this.retryable = retryable;
    }

    public String getCode() {
        return code;
    }

    public boolean isRetryable() {
        return retryable;
    }
}
