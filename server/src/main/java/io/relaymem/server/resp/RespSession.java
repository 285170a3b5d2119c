package io.relaymem.server.resp;

import io.relaymem.server.request.ClientSession;
import io.relaymem.server.security.ClientIdentity;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The state that connection commands change. */
final class RespSession {
    private static final AtomicLong LAST_CLIENT_ID = new AtomicLong();

    final long clientId = LAST_CLIENT_ID.incrementAndGet();
    final ClientIdentity identity;
    final ClientSession requests;
    boolean resp3;
    boolean forwardsWrites;
    byte @Nullable [] clientName;

    private long nextSequenceNumber = RespFormat.ORDERED;

    RespSession(ClientIdentity identity, ClientSession requests) {
        this.requests = requests;
        this.identity = identity;
    }

    /** Returns the format of the next command's reply. */
    RespFormat createFormat() {
        return new RespFormat(resp3, isUnordered() ? nextSequenceNumber++ : RespFormat.ORDERED, forwardsWrites);
    }

    boolean isUnordered() {
        return nextSequenceNumber != RespFormat.ORDERED;
    }

    void enableUnordered() {
        nextSequenceNumber = Math.max(nextSequenceNumber, 0);
    }
}
