package io.relaymem.verification.transport;

import io.relaymem.verification.history.Call;
import io.relaymem.verification.history.Reply;
import java.time.Duration;
import java.util.function.Consumer;

/** Sends calls to one node over one protocol, never retries, and records every attempt. Thread-safe. */
public interface NodeChannel extends AutoCloseable {
    /** Longer than any pause of a node, so that requests wait in a paused node's sockets until it resumes. */
    Duration REPLY_TIMEOUT = Duration.ofSeconds(30);

    /** How long a channel reports no capacity after a refused connection. */
    long RECONNECT_DELAY_MICROS = 100_000;

    /** Given to the callback, and not recorded, when no connection could be opened. */
    Reply NOT_SENT = new Reply.Missing("not sent");

    /** Returns whether the node seems reachable and the window has room. Callers use it to bound their requests. */
    boolean hasCapacity();

    int getInFlightCount();

    /** Sends {@code call} without blocking; {@code callback} runs once, on another thread. */
    void send(Call call, Consumer<Reply> callback);

    @Override
    void close();
}
