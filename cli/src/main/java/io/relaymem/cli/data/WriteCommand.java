package io.relaymem.cli.data;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.RequestException;
import io.relaymem.api.RequestIds;
import io.relaymem.api.WriteResult;
import io.relaymem.client.Change;
import io.relaymem.client.RelaymemClient;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that makes one write and prints its acknowledgement. */
@SuppressWarnings("NullAway.Init")
abstract class WriteCommand extends DataCommand {
    @Parameters(index = "0", paramLabel = "NAMESPACE", description = "The namespace to change.")
    private String namespace;

    @Option(names = "--if-version", paramLabel = "VERSION", description = "Requires this version; 0 requires absence.")
    private @Nullable Long expectedVersion;

    @Option(
            names = "--request-id",
            paramLabel = "ID",
            description = "Makes a repeated command apply once (default: a new UUIDv7).")
    private @Nullable String requestId;

    @Option(names = "--json", description = "Prints one JSON object instead of text.")
    private boolean json;

    abstract Change createChange();

    @Override
    final void runCommand(RelaymemClient client) {
        Change change =
                expectedVersion == null ? createChange() : createChange().ifVersion(expectedVersion);
        WriteResult result = applyChange(client, change);
        printLine(
                json
                        ? JsonNodeFactory.instance.pojoNode(result)
                        : "memories changed: %d (epoch %d, index %d)"
                                .formatted(result.count(), result.epoch(), result.index()));
    }

    private WriteResult applyChange(RelaymemClient client, Change change) {
        String effectiveId = Objects.requireNonNullElseGet(requestId, RequestIds::generateId);
        try {
            return client.write(namespace, effectiveId, change);
        } catch (RequestException e) {
            if (e.getCode() != ErrorCode.OUTCOME_UNKNOWN) {
                throw e;
            }
            throw new RequestException(
                    e.getCode(),
                    e.getMessage() + "; to apply it exactly once, repeat the command with --request-id " + effectiveId);
        }
    }
}
