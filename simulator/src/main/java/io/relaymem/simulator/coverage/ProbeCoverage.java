package io.relaymem.simulator.coverage;

import io.relaymem.simulator.cluster.ClusterObserver;
import io.relaymem.simulator.cluster.ProbingClient;
import io.relaymem.simulator.cluster.RecallAttempt;
import java.util.List;

/** Records under which replies a run's probed recalls were confirmed. */
public record ProbeCoverage(Coverage coverage) implements ClusterObserver {
    @Override
    public void onProbedRecallConfirmed(ProbingClient client, RecallAttempt.Served result) {
        List<ProbingClient.Reply> replies = client.getReplies();
        if (replies.stream().noneMatch(reply -> reply.header().leader())) {
            coverage.recordState(RareState.PROBES_CONFIRMED_WITHOUT_LEADER);
        }
        if (replies.stream()
                        .filter(reply -> reply.reportedIndex() <= result.index())
                        .count()
                <= replies.getFirst().header().nodeCount() / 2) {
            coverage.recordState(RareState.PROBES_CONFIRMED_ONLY_BY_LEADER);
        }
        if (replies.stream()
                        .mapToLong(reply -> reply.header().contextHash())
                        .distinct()
                        .count()
                > 1) {
            coverage.recordState(RareState.PROBES_CONFIRMED_DESPITE_OTHER_CONTEXT);
        }
    }
}
