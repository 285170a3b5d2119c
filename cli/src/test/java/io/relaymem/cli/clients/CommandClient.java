package io.relaymem.cli.clients;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.time.Duration;

/** A client library or program under test, reduced to executing one command at a time. */
interface CommandClient extends AutoCloseable {
    ObjectMapper JSON = new ObjectMapper();

    /** A working node answers within 2 s, so a longer wait indicates a failed one. */
    Duration COMMAND_TIMEOUT = Duration.ofMillis(2_500);

    /** Returns the reply as nested arrays. */
    JsonNode executeCommand(String name, String namespace, String... options) throws CommandException;

    @Override
    void close();

    /** An error that the client passed to the application, after its own retries. */
    final class CommandException extends Exception {
        CommandException(String message) {
            super(message);
        }

        CommandException(RuntimeException cause) {
            super(cause);
        }
    }
}
