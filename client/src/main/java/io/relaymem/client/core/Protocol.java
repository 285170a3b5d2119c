package io.relaymem.client.core;

import io.netty.channel.ChannelPipeline;
import io.relaymem.api.Request;
import io.relaymem.api.WriteResult;
import io.relaymem.api.probe.ReportHeader;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** A wire protocol. Routing, retries and hedging do not depend on it. An instance serves one event loop. */
public interface Protocol {
    /** Exceeds the largest valid reply: 1,000 memories with every field at its limit. */
    int MAX_REPLY_BYTES = 128 << 20;

    /** Installs the handlers that perform the handshake and decode replies. */
    void initializePipeline(ChannelPipeline pipeline, ReplyListener listener);

    void encodeRequest(Request request, InetSocketAddress node, OutputBuffer output);

    /** Returns true if any node forwards writes to the leader, and false if followers redirect them. */
    boolean isWriteForwarded();

    /** Returns true if the connections speak unordered RESP, and the client may send probes on them. */
    default boolean usesProbes() {
        return false;
    }

    /** Returns true if the connections speak unordered RESP, whose sequence numbers can name a recall to cancel. */
    default boolean cancelsRecalls() {
        return false;
    }

    /** Receives the replies of one connection. {@code sequence} counts its requests from 0. */
    interface ReplyListener {
        /** Returns true if the handshake must ask for the node's cluster, and pass the reply to {@link #onClusterInfo}. */
        default boolean checksIdentity() {
            return false;
        }

        /** Throws to refuse the connection. */
        default void onClusterInfo(String clusterInfo) {}

        /** Input has arrived, of which {@code partialBytes} belong to a reply that is not complete. */
        default void onInput(int partialBytes) {}

        /** The reply {@code sequence} cannot be buffered. The connection closes next. */
        default void onOutOfMemory(long sequence, OutOfMemoryError error) {}

        /** The node has answered the handshake. */
        void onReady();

        void onWritten(long sequence, WriteResult result);

        void onRecalled(long sequence, RecallReply reply);

        /** The reply to a probe is the report of {@code length} bytes at {@code offset} of {@code input}. */
        default void onReported(long sequence, ReportHeader header, byte[] input, int offset, int length) {
            throw new IllegalStateException("reply " + sequence + " is a report, but no probe was sent");
        }

        /** Returns true if a bulk string in the reply {@code sequence} is a text, and false if it is a report. */
        default boolean expectsText(long sequence) {
            return false;
        }

        default void onText(long sequence, @Nullable String text) {}

        /** The reply is a simple string. */
        default void onAcknowledged(long sequence) {
            throw new IllegalStateException(
                    "reply " + sequence + " is a simple string, but no CLIENT command was sent");
        }

        void onRedirected(long sequence, String target);

        void onRefused(long sequence, AttemptError refusal);
    }
}
