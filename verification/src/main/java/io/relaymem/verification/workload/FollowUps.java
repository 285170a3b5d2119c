package io.relaymem.verification.workload;

import io.relaymem.verification.history.Call;
import io.relaymem.verification.history.Mutation;
import io.relaymem.verification.history.Query;
import io.relaymem.verification.history.RecallCall;
import io.relaymem.verification.history.Reply;
import io.relaymem.verification.history.WriteCall;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Recalls that go to a random node as soon as a reply arrives. A replica lags for only about a millisecond, so
 * independent random recalls would rarely expose a stale one.
 */
final class FollowUps {
    private FollowUps() {}

    /** Draws a recall of the acknowledged write, the next page, a repeat of a recall, or null. */
    static @Nullable RecallCall drawFollowUp(Call call, Reply reply, RandomGenerator random) {
        RecallCall listing = drawListing(call, reply, random);
        if (listing != null) {
            return listing;
        }
        if (reply instanceof Reply.Acknowledged acknowledged && random.nextInt(4) == 0) {
            long minIndex = random.nextInt(3) == 0 ? acknowledged.index() : 0;
            return new RecallCall(call.namespace(), new Query.ByTags(0, 2, null), minIndex, false);
        }
        if (!(call instanceof RecallCall recall && reply instanceof Reply.Recalled page)) {
            return null;
        }
        if (recall.query() instanceof Query.ByTags list
                && page.cursor() != null
                && !page.memories().isEmpty()
                && (list.after() != null || random.nextInt(3) == 0)) {
            long startIndex = list.after() == null ? page.index() : list.after().startIndex();
            Query.PageEnd after = new Query.PageEnd(
                    page.cursor(),
                    startIndex,
                    page.index(),
                    page.memories().getLast().id());
            return new RecallCall(
                    call.namespace(),
                    new Query.ByTags(
                            list.tagMask(), list.limit(), after, random.nextInt(4) == 0 ? null : list.filter()),
                    recall.minIndex(),
                    recall.withVector());
        }
        return random.nextInt(10) == 0 ? new RecallCall(call.namespace(), recall.query(), 0, false) : null;
    }

    private static @Nullable RecallCall drawListing(Call call, Reply reply, RandomGenerator random) {
        if (reply instanceof Reply.Acknowledged
                && call instanceof WriteCall write
                && write.mutations().getFirst().kind() == Mutation.Kind.FORGET_ALL) {
            return RecallCall.createListing(call.namespace());
        }
        if (reply instanceof Reply.Listed page && page.cursor() != null && random.nextBoolean()) {
            return new RecallCall(
                    call.namespace(), new Query.Namespaces(random.nextInt(1, 20), page.cursor()), 0, false);
        }
        return null;
    }
}
