package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.LEGACY;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.message.Message;
import io.relaymem.simulator.disk.DiskImage;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import org.junit.jupiter.api.Test;

/** A candidate's fetch must never remove a committed entry. */
class LegacyFetchTest extends Scenario {
    @Test
    void newHolderFetchesTheWriteThatItLacks() {
        script.enterLegacyPhase(A);
        script.runOnly(A, B, C).commitWrite(A);
        Position committed = getState(A).getEnd();
        script.runOnly(C, D, E).electLeader(E, LEGACY);
        script.commitWrite(E);

        assertThat(getState(E).getLog(LEGACY).contains(committed)).isTrue();
    }

    @Test
    void replyToAnEndedFetchIsIgnored() {
        script.enterLegacyPhase(A);
        appendInIsolation(A);
        holdMessages(selectAppends(LEGACY).from(A));
        Interceptor replies = holdMessages(MessageFilter.ofType(Message.FetchReply.class));
        script.runOnly(A, B, C);
        campaignUntilFetch(B, replies);
        script.runOnly(C, D, E).electLeader(D, LEGACY);
        script.runOnly(B, D, E).commitWrite(D);

        Position committedEnd = getState(B).getEnd();
        deliverHeldMessages(replies, B);
        assertThat(getState(B).getEnd()).isEqualTo(committedEnd);
    }

    @Test
    void interruptedFetchKeepsTheCandidatesEntries() {
        script.enterLegacyPhase(A);
        script.runOnly(A, B, C).commitWrite(A);
        holdMessages(selectAppends(LEGACY).from(A));
        appendInIsolation(A);
        script.runOnly(A, B, C);
        campaignUntilFetch(B, holdMessages(MessageFilter.ofType(Message.FetchReply.class)));

        script.runOnly(B, D, E).electLeader(D, LEGACY);
        script.commitWrite(D);
    }

    @Test
    void sourceWithAReplacedDiskDoesNotServeTheFetch() {
        script.enterLegacyPhase(A);
        for (int count = 0; count < 4; count++) {
            appendInIsolation(A);
        }
        DiskImage oldDisk = getNode(A).getDisk().copyImage();
        holdMessages(selectAppends(LEGACY).from(A));
        script.runOnly(C, D, E).electLeader(D, LEGACY);
        // B holds D's start entry, and never learns that it is committed.
        script.runOnly(A, B, D)
                .runUntil("the start entry commits", () -> getNode(D).getView().acceptsWrites());
        script.runOnly(A, D).submitWrite(D);
        exchangeMessages();
        Interceptor requests = holdMessages(MessageFilter.ofType(Message.Fetch.class));
        script.runOnly(A, B, C);
        campaignUntilFetch(B, requests);

        getNode(A).getDisk().restoreImage(oldDisk);
        getNode(A).startProcess();
        deliverHeldMessages(requests, A);
        script.runOnly(B, C, E).electLeader(C, LEGACY);
        script.commitWrite(C);
    }
}
