package io.relaymem.client.core;

/** A command that waits for its reply on a connection. */
sealed interface SentCommand permits Attempt, ControlCommand, ProbeRound, TextCommand {
    long sentNanos();
}
