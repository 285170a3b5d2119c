package io.relaymem.verification.check;

import static io.relaymem.verification.check.HistoryBuilder.NAMESPACE;
import static io.relaymem.verification.check.HistoryBuilder.createMemory;
import static io.relaymem.verification.check.HistoryBuilder.createRemember;
import static io.relaymem.verification.check.HistoryBuilder.createWrite;

import io.relaymem.verification.history.FailureCode;
import io.relaymem.verification.history.Filter;
import io.relaymem.verification.history.Mutation;
import io.relaymem.verification.history.ObservedMemory;
import io.relaymem.verification.history.Query;
import io.relaymem.verification.history.RecallCall;
import io.relaymem.verification.history.Reply;
import io.relaymem.verification.history.WriteCall;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Histories that violate the promises about recalls. */
class RecallPromisesTest extends CheckerTestBase {
    private static final ObservedMemory A = createMemory("a", 10, 1);
    private static final ObservedMemory B = createMemory("b", 10, 1);
    private static final ObservedMemory C = createMemory("c", 11, 2);
    private static final Mutation REMEMBER_WITH_TTL = new Mutation(Mutation.Kind.REMEMBER, "a", 1, 1, 1, 0, 2000, null);

    @Test
    void detectsStaleRecallAndIgnoredMinIndex() {
        history.addWrite(10, createRemember("a", 1));
        history.overlapPrevious();
        history.addGet("a", 9);
        history.addAttempt(
                new RecallCall(NAMESPACE, new Query.ById("a"), 9, false), new Reply.Recalled(9, null, List.of()));
        assertViolationCount(Promise.P4_FRESH_RECALLS, 0);
        history.addGet("a", 9);
        history.addAttempt(
                new RecallCall(NAMESPACE, new Query.ById("a"), 10, false), new Reply.Recalled(9, null, List.of()));
        assertViolationCount(Promise.P4_FRESH_RECALLS, 2);
    }

    @Test
    void detectsRecallThatLosesAnUnacknowledgedWrite() {
        WriteCall write = createWrite("first", createRemember("a", 1));
        history.addAttempt(write, new Reply.Failed(FailureCode.OUTCOME_UNKNOWN));
        history.addGet("a", 15, A);
        history.addGet("a", 10, A);
        history.addGet("a", 9);
        history.addAttempt(write, new Reply.Acknowledged(1, 10, 1));
        assertViolationCount(Promise.P4_FRESH_RECALLS, 0);
        assertViolationCount(Promise.READ_AFTER_READ, 1);
    }

    @Test
    void detectsWrongContentsMissingVectorAndResurrectedMemory() {
        addThreeMemories();
        history.addWrite(12, Mutation.createForget("a", null));
        history.addGet("a", 11, A);
        history.addGet("a", 12);
        assertViolationCount(Promise.EXACT_RECALLS, 0);
        history.addGet("a", 12, A);
        history.addGet("b", 12, createMemory("b", 10, 7));
        history.addGet("b", 12, C);
        history.addAttempt(
                new RecallCall(NAMESPACE, new Query.ById("b"), 0, true), new Reply.Recalled(12, null, List.of(B)));
        assertViolationCount(Promise.EXACT_RECALLS, 4);
    }

    @Test
    void detectsWrongListOrderFilterAndPaging() {
        addThreeMemories();
        RecallCall firstPage = new RecallCall(NAMESPACE, new Query.ByTags(1, 2, null), 0, false);
        Query secondPage = new Query.ByTags(1, 2, new Query.PageEnd("cursor", 11, 11, "a"));
        history.addAttempt(firstPage, new Reply.Recalled(11, "cursor", List.of(C, A)));
        history.addRecall(secondPage, 11, B);
        assertViolationCount(Promise.EXACT_RECALLS, 0);
        history.addRecall(new Query.ByTags(1, 3, null), 11, C, B, A);
        history.addRecall(new Query.ByTags(3, 3, null), 11, C);
        history.addRecall(secondPage, 11, A, B);
        history.addAttempt(firstPage, new Reply.Recalled(11, "cursor", List.of(C, B)));
        history.addAttempt(firstPage, new Reply.Recalled(11, "cursor", List.of(C)));
        history.addAttempt(firstPage, new Reply.Recalled(11, null, List.of(C, A)));
        assertViolationCount(Promise.EXACT_RECALLS, 6);
    }

    @Test
    void detectsPageThatOmitsOrRepeatsARewrittenMemory() {
        addThreeMemories();
        history.addWrite(12, createRemember("a", 3), createRemember("c", 3), createRemember("new", 3));
        ObservedMemory rewritten = createMemory("a", 12, 3);
        Query secondPage = new Query.ByTags(1, 4, new Query.PageEnd("cursor", 11, 11, "c"));
        history.addRecall(secondPage, 12, rewritten, B);
        assertViolationCount(Promise.EXACT_RECALLS, 0);
        history.addRecall(secondPage, 12, B);
        history.addRecall(secondPage, 12, B, rewritten);
        history.addRecall(secondPage, 12, createMemory("c", 12, 3), rewritten, B);
        history.addRecall(secondPage, 12, rewritten, B, createMemory("new", 12, 3));
        history.addRecall(new Query.ByTags(1, 4, new Query.PageEnd("cursor", 11, 12, "a")), 11, B);
        assertViolationCount(Promise.EXACT_RECALLS, 5);
    }

    @Test
    void detectsPageThatRepeatsAConstantlyRewrittenMemory() {
        addThreeMemories();
        for (long index = 12; index <= 30; index++) {
            history.addWrite(index, createRemember("c", 3));
        }
        Query secondPage = new Query.ByTags(1, 4, new Query.PageEnd("cursor", 11, 11, "a"));
        history.addRecall(secondPage, 30, B);
        assertViolationCount(Promise.EXACT_RECALLS, 0);
        history.addRecall(secondPage, 30, B, createMemory("c", 30, 3));
        assertViolationCount(Promise.EXACT_RECALLS, 1);
    }

    @Test
    void detectsForgetAllThatDeletesOtherMemoriesThanItsMatches() {
        addThreeMemories();
        history.addWrite(12, new Mutation(Mutation.Kind.UPDATE, "a", 0, 0, 0, 5, 0, null));
        history.addAttempt(
                createWrite("forget", Mutation.createForgetAll(1, new Filter(0, 0, 0, Filter.Operator.EQ, 5, 0))),
                new Reply.Acknowledged(1, 13, 1));
        history.addRecall(new Query.ByTags(0, 3, null), 13, C, B);
        assertViolationCount(Promise.WRITE_RESULTS, 0);
        assertViolationCount(Promise.EXACT_RECALLS, 0);
        addCount(null, 13, 0);
        addCount(null, 13, 3);
        assertViolationCount(Promise.EXACT_RECALLS, 2);
    }

    @Test
    void detectsInexactSearch() {
        addThreeMemories();
        Query best = new Query.ByVector(1, 0, 1, null, null);
        Query similar = new Query.ByVector(1, 0, 3, 0.9, null);
        history.addRecall(best, 11, addScore(A, 0.999995));
        history.addRecall(similar, 11, addScore(A, 1), addScore(B, 1));
        assertViolationCount(Promise.EXACT_RECALLS, 0);
        history.addRecall(best, 11, addScore(B, 1));
        history.addRecall(best, 11, addScore(A, 0.9999));
        history.addRecall(similar, 11, addScore(A, 1));
        history.addRecall(similar, 11, addScore(A, 1), addScore(B, 1), addScore(C, 0.95));
        assertViolationCount(Promise.EXACT_RECALLS, 4);
    }

    @Test
    void detectsInexactKeywordSearch() {
        history.addWrite(10, REMEMBER_WITH_TTL);
        history.addWrite(11, createRemember("c", 2));
        Query search = new Query.ByText("2", 0, 3, null);
        double scoreBeforeExpiry = 1 / (1 + 1.2 * (0.25 + 0.75 * 6 / 5));
        history.addRecall(search, 11, addScore(C, scoreBeforeExpiry));
        history.addRecall(search, 11, addScore(C, 1 / 2.2));
        assertViolationCount(Promise.EXACT_RECALLS, 0);
        history.addRecall(search, 11, addScore(C, 0.43));
        history.addRecall(search, 11);
        history.addRecall(search, 11, addScore(C, scoreBeforeExpiry), addScore(A, 0));
        assertViolationCount(Promise.EXACT_RECALLS, 3);
    }

    @Test
    void detectsEachIgnoredFilterConditionAndAnOmittedMatch() {
        history.addWrite(10, createRemember("a", 1));
        history.addGet("a", 10, addTimes(A, 500, 500, 0));
        Filter matching = new Filter(1, 3, 2, Filter.Operator.EQ, 0, 500);
        history.addRecall(new Query.ByTags(0, 3, null, matching), 10, A);
        List<Filter> excluding = List.of(
                new Filter(3, 0, 0, Filter.Operator.EQ, 0, 0),
                new Filter(0, 6, 0, Filter.Operator.EQ, 0, 0),
                new Filter(0, 0, 3, Filter.Operator.EQ, 0, 0),
                new Filter(0, 0, 0, Filter.Operator.LT, 5, 0),
                new Filter(0, 0, 0, Filter.Operator.EQ, 0, 501));
        excluding.forEach(filter -> history.addRecall(new Query.ByTags(0, 3, null, filter), 10));
        assertViolationCount(Promise.EXACT_RECALLS, 0);

        history.addRecall(new Query.ByTags(0, 3, null, matching), 10);
        excluding.forEach(filter -> history.addRecall(new Query.ByVector(1, 0, 3, null, filter), 10, addScore(A, 1)));
        assertViolationCount(Promise.EXACT_RECALLS, 6);
    }

    @Test
    void detectsWrongAndStaleCounts() {
        addThreeMemories();
        history.addWrite(12, new Mutation(Mutation.Kind.UPDATE, "a", 0, 0, 0, 5, 0, null));
        addCount(null, 12, 3);
        addCount(new Filter(0, 0, 0, Filter.Operator.GTE, 5, 0), 12, 1);
        assertViolationCount(Promise.EXACT_RECALLS, 0);

        addCount(null, 12, 2);
        addCount(new Filter(0, 0, 0, Filter.Operator.GT, 5, 0), 12, 1);
        addCount(null, 10, 2);
        assertViolationCount(Promise.EXACT_RECALLS, 2);
        assertViolationCount(Promise.P4_FRESH_RECALLS, 1);
    }

    @Test
    void detectsWrongNamespaceListings() {
        history.addWrite(10, createRemember("a", 1));
        history.addAttempt(
                new WriteCall("user2", "first", List.of(createRemember("a", 1))), new Reply.Acknowledged(1, 11, 1));
        addListing(new Query.Namespaces(1, null), new Reply.Listed(11, NAMESPACE, List.of(NAMESPACE)));
        addListing(new Query.Namespaces(1, NAMESPACE), new Reply.Listed(11, null, List.of("user2")));
        assertViolationCount(Promise.NAMESPACE_LISTINGS, 0);

        Query.Namespaces all = new Query.Namespaces(5, null);
        addListing(all, new Reply.Listed(10, null, List.of(NAMESPACE)));
        addListing(all, new Reply.Listed(11, null, List.of(NAMESPACE)));
        addListing(all, new Reply.Listed(11, NAMESPACE, List.of(NAMESPACE)));
        addListing(all, new Reply.Listed(11, null, List.of("user2", NAMESPACE)));
        addListing(all, new Reply.Listed(11, null, List.of(NAMESPACE, "user2", "user3")));
        history.addWrite(12, Mutation.createForgetAll());
        addListing(all, new Reply.Listed(12, null, List.of(NAMESPACE, "user2")));
        assertViolationCount(Promise.NAMESPACE_LISTINGS, 6);
    }

    @Test
    void detectsEarlyExpiry() {
        history.addWrite(10, REMEMBER_WITH_TTL);
        history.addGet("a", 11);
        assertViolationCount(Promise.EXPIRY, 1);
    }

    @Test
    void detectsMemoryThatReturnsAfterItsExpiry() {
        history.addWrite(10, REMEMBER_WITH_TTL);
        history.advanceMs(2000);
        history.addGet("a", 11, A);
        history.addGet("a", 12);
        assertViolationCount(Promise.EXPIRY, 0);
        assertViolationCount(Promise.EXACT_RECALLS, 0);
        history.addGet("a", 12, A);
        assertViolationCount(Promise.EXPIRY, 1);
    }

    @Test
    void allowsAWriteToExpireAMemoryAtItsOwnIndex() {
        history.addWrite(10, REMEMBER_WITH_TTL);
        history.advanceMs(2000);
        history.addGet("a", 11, A);
        history.addAttempt(createWrite("forget", Mutation.createForget("a", null)), new Reply.Acknowledged(1, 12, 0));
        assertViolationCount(Promise.EXPIRY, 0);
        history.addGet("a", 12, A);
        assertViolationCount(Promise.EXACT_RECALLS, 1);
    }

    @Test
    void detectsWriteThatFindsAnExpiredMemory() {
        history.addWrite(10, REMEMBER_WITH_TTL);
        history.advanceMs(2000);
        history.addGet("a", 11);
        history.addWrite(12, Mutation.createForget("a", null));
        assertViolationCount(Promise.EXPIRY, 1);
    }

    @Test
    void detectsLateExpiryWithAndWithoutALeader() {
        history.addWrite(10, REMEMBER_WITH_TTL);
        history.advanceMs(5000);
        history.addGet("a", 10, A);
        assertViolationCount(Promise.EXPIRY, 1);
        for (long index = 11; index <= 25; index++) {
            history.advanceMs(100);
            history.addWrite(index, createRemember("b", 2));
        }
        history.addGet("a", 25, A);
        assertViolationCount(Promise.EXPIRY, 2);
    }

    @Test
    void detectsDifferingTimestamps() {
        history.addWrite(10, REMEMBER_WITH_TTL);
        history.addGet("a", 10, addTimes(A, 500, 500, 2500));
        assertViolationCount(Promise.TIMESTAMPS, 0);
        history.addGet("a", 10, addTimes(A, 499, 500, 2500));
        history.addGet("a", 10, addTimes(A, 500, 501, 2500));
        history.addGet("a", 10, addTimes(A, 500, 500, 2501));
        history.addGet("a", 10, addTimes(A, 500, 500, 0));
        assertViolationCount(Promise.TIMESTAMPS, 4);
    }

    private void addCount(Filter filter, long index, long count) {
        history.addAttempt(
                new RecallCall(NAMESPACE, new Query.Count(0, filter), 0, false), Reply.Recalled.ofCount(index, count));
    }

    private void addListing(Query.Namespaces query, Reply.Listed page) {
        history.addAttempt(new RecallCall("us", query, 0, false), page);
    }

    private void addThreeMemories() {
        history.addWrite(10, createRemember("a", 1), createRemember("b", 1));
        history.addWrite(11, createRemember("c", 2));
    }

    private static ObservedMemory addScore(ObservedMemory memory, double score) {
        return new ObservedMemory(memory.id(), memory.version(), memory.contentHash(), 0, score, null);
    }

    private static ObservedMemory addTimes(
            ObservedMemory memory, long createdAtMs, long updatedAtMs, long expiresAtMs) {
        return new ObservedMemory(
                memory.id(),
                memory.version(),
                memory.contentHash(),
                0,
                null,
                new ObservedMemory.Times(createdAtMs, updatedAtMs, expiresAtMs));
    }
}
