package io.relaymem.server.resp;

/**
 * Recognizes a Java or Python client of release 1da26b19 by its handshake: it names no library other than redis-py, checks {@code
 * CLUSTER INFO} before anything else, and then uses the connection for data. Later releases name themselves.
 */
final class ReleaseDetector {
    private final Runnable onDetection;
    private boolean hasCheckedCluster;
    private boolean isDecided;

    ReleaseDetector(Runnable onDetection) {
        this.onDetection = onDetection;
    }

    /** Precedes each command of the connection. */
    void observeCommand(RespArguments arguments) {
        if (isDecided || arguments.matchesKeyword(0, "AUTH") || arguments.matchesKeyword(0, "HELLO")) {
            return;
        }
        if (arguments.matchesKeyword(0, "CLIENT") && arguments.matchesKeyword(1, "SETINFO")) {
            isDecided = arguments.matchesKeyword(2, "LIB-NAME") && !arguments.matchesKeyword(3, "REDIS-PY");
        } else if (!hasCheckedCluster) {
            hasCheckedCluster = arguments.matchesKeyword(0, "CLUSTER") && arguments.matchesKeyword(1, "INFO");
            isDecided = !hasCheckedCluster;
        } else if (RespRequestParser.findKind(arguments) != null || arguments.matchesKeyword(1, "UNORDERED")) {
            isDecided = true;
            onDetection.run();
        }
    }
}
