package io.relaymem.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.api.filter.Filter;
import io.relaymem.api.filter.FilterJson;
import io.relaymem.api.parse.JsonRequestParser;
import io.relaymem.api.parse.Utf8;
import io.relaymem.client.Change;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code relaymem forget}. */
@Command(name = "forget", description = "Deletes a memory, the matching memories, or all memories of a namespace.")
public final class ForgetCommand extends WriteCommand {
    @Parameters(index = "1", arity = "0..1", paramLabel = "ID", description = "The memory's id.")
    private @Nullable String id;

    @Option(names = "--all", description = "Deletes all memories of the namespace.")
    private boolean all;

    @Option(
            names = "--tag",
            paramLabel = "TAG",
            description = "Deletes the memories that have this tag; repeat the option to require several.")
    private List<String> tags = new ArrayList<>();

    @Option(names = "--filter", paramLabel = "JSON", description = "Deletes the memories that satisfy this filter.")
    private @Nullable String filterJson;

    @Override
    Change createChange() {
        boolean hasCondition = filterJson != null || !tags.isEmpty();
        if ((all || hasCondition) == (id != null)) {
            throw new IllegalArgumentException(
                    "exactly one of ID and --all is required, or --tag or --filter without an ID");
        }
        if (id != null) {
            return Change.forget(id);
        }
        return hasCondition ? Change.forgetMatching(combineConditions()) : Change.forgetAll();
    }

    private String combineConditions() {
        Filter filter = filterJson == null
                ? Filter.ALL
                : JsonRequestParser.parseDeletionFilter(Utf8.encodeText("filter", filterJson));
        List<byte[]> allTags = new ArrayList<>(filter.allTags());
        tags.forEach(tag -> allTags.add(Utf8.encodeText("tag", tag)));
        return new String(FilterJson.encodeFilter(filter.withAllTags(allTags)), UTF_8);
    }
}
