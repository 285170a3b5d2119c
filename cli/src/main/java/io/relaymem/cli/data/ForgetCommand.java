package io.relaymem.cli.data;

import io.relaymem.client.Change;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code relaymem forget}. */
@Command(name = "forget", description = "Deletes a memory, or all memories of a namespace.")
public final class ForgetCommand extends WriteCommand {
    @Parameters(index = "1", arity = "0..1", paramLabel = "ID", description = "The memory's id.")
    private @Nullable String id;

    @Option(names = "--all", description = "Deletes all memories of the namespace.")
    private boolean all;

    @Override
    Change createChange() {
        if (all == (id != null)) {
            throw new IllegalArgumentException("exactly one of ID and --all is required");
        }
        return id == null ? Change.forgetAll() : Change.forget(id);
    }
}
