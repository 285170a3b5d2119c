package io.relaymem.server.security;

import io.netty.channel.Channel;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Closes a connection 10 s after it was opened without a valid token, or 10 to 15 s after its token became invalid. Otherwise
 * such clients could keep all of {@code max_connections}.
 */
final class AuthenticationTimeout {
    private static final long CHECK_INTERVAL_SECONDS = 5;
    private static final int MAX_FAILED_CHECKS = 2;

    private final Channel channel;
    private final ClientIdentity identity;
    private int failedCheckCount;

    private AuthenticationTimeout(Channel channel, ClientIdentity identity) {
        this.channel = channel;
        this.identity = identity;
    }

    /** Must run on the channel's loop. */
    static void startChecks(Channel channel, ClientIdentity identity) {
        AuthenticationTimeout timeout = new AuthenticationTimeout(channel, identity);
        timeout.checkIdentity();
        Future<?> checks = channel.eventLoop()
                .scheduleWithFixedDelay(

                        // The channel may have moved to another loop.
                        () -> channel.eventLoop().execute(timeout::checkIdentity),
                        CHECK_INTERVAL_SECONDS,
                        CHECK_INTERVAL_SECONDS,
                        TimeUnit.SECONDS);
        var _ = channel.closeFuture().addListener(_ -> checks.cancel(false));
    }

    private void checkIdentity() {
        failedCheckCount = identity.isAnonymous() ? failedCheckCount + 1 : 0;
        if (failedCheckCount > MAX_FAILED_CHECKS) {
            var _ = channel.close();
        }
    }
}
