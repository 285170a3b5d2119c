package io.relaymem.consensus.election;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.config.Timeouts;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.replication.Leader;
import io.relaymem.consensus.state.PeerTable;
import io.relaymem.consensus.state.Quorum;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.consensus.view.Membership;
import org.jspecify.annotations.Nullable;

/** Failure detection, pre-vote and candidacy in one layer, and this node's answers to other candidates. */
public final class Election {
    /** One split vote is normal. More elections without a winner mean that they take longer than the nodes wait. */
    private static final int ELECTIONS_WITHOUT_BACKOFF = 2;

    private static final int MAX_BACKOFF_SHIFT = 3;

    /** The first pre-votes after a leader's failure can reach peers that have not noticed it yet. */
    private static final int FAST_RETRY_COUNT = 6;

    private final ReplicaState state;
    private final ReplicaContext context;
    private final Timeouts timeouts;
    private final ElectionRules rules;
    private final PeerTable peers;
    private final Layer layer;
    private final QuorumRound round;
    private final StepDuration stepDuration;
    private final FailureDetector failureDetector;

    /** The leader or candidate that this node supports until {@link #supportEndNanos}. */
    private int supportedId = ClusterView.NO_NODE;

    private long supportEndNanos;
    private long campaignNanos;

    /** Separates the campaigns of different nodes. It is drawn once for each campaign. */
    private long jitterNanos;

    /** The elections in which this node has campaigned or voted since it last knew a stable leader. */
    private int electionCount;

    private long lastElectionNanos;

    /** The extra time that the next candidate gets, after its pre-vote, to make its own vote durable. */
    private long backoffNanos;

    /** That time is given once, or a node that never receives the replies would postpone all campaigns for ever. */
    private boolean hasAwaitedCandidate;

    private int remainingFastRetryCount;
    private long preVoteId;
    private @Nullable Quorum preVotes;

    /** The nodes that have granted the last pre-vote. */
    private int grantorMask;

    /** Whether that pre-vote has revealed a higher epoch, for whose candidate this node waits unless all reachable voters grant. */
    private boolean isAwaitingOtherCandidate;

    public Election(
            ReplicaState state, ElectionRules rules, Leader leader, StepDuration stepDuration, PeerTable peers) {
        this.peers = peers;
        this.state = state;
        this.context = state.getContext();
        this.timeouts = context.getTimeouts();
        this.rules = rules;
        this.layer = rules.getKind().getLayer();
        this.stepDuration = stepDuration;
        this.failureDetector = new FailureDetector(timeouts);
        this.round = new QuorumRound(state, rules.getKind(), stepDuration, _ -> {
            resetBackoff();
            leader.start();
        });
        drawJitter();
        supportNode(ClusterView.NO_NODE, timeouts.electionNanos());
    }

    public QuorumRound getRound() {
        return round;
    }

    public void onLeaderContact() {
        resetBackoff();
        int leaderId = state.getLayer(layer).getLeaderId();
        failureDetector.recordContact(
                state.getEpoch(layer), context.getNowNanos(), peers.hasHint(leaderId, Envelope.PAUSING));
        supportNode(leaderId, rules.getSupportNanos(failureDetector.getTimeoutNanos()));
        campaignNanos = supportEndNanos + computeSuccessionDelayNanos(leaderId);
        remainingFastRetryCount = FAST_RETRY_COUNT;
    }

    /** Reacts to the loss of the leader's connection. */
    public void onPeerDisconnected(int nodeId) {
        if (state.getLayer(layer).getLeaderId() != nodeId) {
            return;
        }
        state.clearLeader(layer, "its connection closed");
        if (rules.endsSupportOnDisconnect()) {
            supportedId = ClusterView.NO_NODE;
            campaignNanos = context.getNowNanos() + computeSuccessionDelayNanos(nodeId);
        }
    }

    /** Ends the support for a leader that resigned, which may be this node. Its successor campaigns first. */
    public void onResignation(Message.Resignation resignation) {
        if (resignation.epoch() != state.getEpoch(layer)) {
            return;
        }
        state.clearLeader(layer, "it resigned in favour of node " + resignation.successorId());
        supportNode(ClusterView.NO_NODE, timeouts.heartbeatNanos());
        if (resignation.successorId() == context.getNodeId()) {
            // Otherwise this node's request could overtake the resignation, and be refused for the rest of the lease.
            if (layer == Layer.LEGACY) {
                context.broadcast(resignation);
            }
            startCampaign();
        }
    }

    /** Campaigns if that is due. Returns the nanoseconds until the next campaign could be. */
    public long poll(long nowNanos) {
        if (state.getLayer(layer).getLeaderId() != ClusterView.NO_NODE
                && !state.isLeader(layer)
                && failureDetector.isLeaderSilent(nowNanos)) {
            failureDetector.recordTimeout();
            state.clearLeader(layer, "it is silent");
        }
        if (electionCount > 0 && state.isLeader(layer)) {
            resetBackoff();
        }
        round.retryFetch(nowNanos);
        if (!isEligible()) {
            campaignNanos = Math.max(
                    campaignNanos, nowNanos + rules.getCampaignDelayNanos() + timeouts.heartbeatNanos() + jitterNanos);
        } else if (nowNanos - campaignNanos >= 0) {
            drawJitter();
            campaignNanos = nowNanos + takeRetryDelayNanos();
            if (!round.isProgressing(nowNanos)) {
                startPreVote();
            }
        }
        return campaignNanos - nowNanos;
    }

    /** Campaigns under a new epoch. */
    public void startCampaign() {
        if (!isEligible()) {
            return;
        }
        long epoch = state.getEpoch(layer) + 1;
        rules.decideRequest(
                context.getNodeId(),
                context.incarnation(),
                epoch,
                state.getLog(layer).getEnd(),
                false);
        supportCandidate(ClusterView.NO_NODE, timeouts.heartbeatNanos());
        round.start();
        context.reportEvent(ReplicaListener.Event.ELECTION_STARTED, "layer=" + layer + " epoch=" + epoch);
    }

    public void onPreVote(int candidateId, Message.PreVote request) {
        if (state.isLayerSealed(layer)) {
            return;
        }
        long nowNanos = context.getNowNanos();
        // A node with a hung disk never sends its vote, so its pre-vote would start an election that cannot succeed.
        boolean granted = !supportsOther(candidateId)
                && !state.getSyncQueue().isStalled()
                && !isAwaitingOwnRound(nowNanos)
                && state.canSupplyLog(request.logEnd())
                && rules.acceptsCandidateLog(request.logEnd());
        // Of two nodes that ask at the same time, the higher id yields, so that they do not split the vote.
        if (granted && (preVotes == null || candidateId < context.getNodeId())) {
            preVotes = null;
            long extraNanos = hasAwaitedCandidate ? 0 : backoffNanos + 3 * stepDuration.getDurableRoundTripNanos();
            campaignNanos = Math.max(campaignNanos, nowNanos + timeouts.heartbeatNanos() / 2 + extraNanos);
            hasAwaitedCandidate = true;
        }
        context.send(
                candidateId,
                new Message.PreVoteReply(
                        layer,
                        request.roundId(),
                        QuorumRound.isCounted(state, layer, granted),
                        state.getEpoch(layer),
                        state.getStatus(layer)));
    }

    public void onPreVoteReply(int nodeId, Message.PreVoteReply reply) {
        if ((preVotes == null && !isAwaitingOtherCandidate)
                || reply.roundId() != preVoteId
                || state.isLayerSealed(layer)) {
            return;
        }
        grantorMask |= reply.granted() ? 1 << nodeId : 0;

        if (preVotes == null) {
            state.observeEpoch(layer, reply.epoch());
            campaignIfNoOtherCandidate();
            return;
        }
        boolean indicatesOtherCandidate =
                reply.epoch() > state.getEpoch(layer) && electionCount > ELECTIONS_WITHOUT_BACKOFF;
        state.observeEpoch(layer, reply.epoch());
        if (indicatesOtherCandidate) {
            // Its request still waits for an fsync. A higher epoch would depose it, and be deposed in the same way.
            supportCandidate(ClusterView.NO_NODE, timeouts.electionNanos() / 2);
            isAwaitingOtherCandidate = true;
            campaignIfNoOtherCandidate();
        } else if (reply.granted()) {
            preVotes.add(nodeId, reply.status());
            if (preVotes.isReached()) {
                startCampaign();
            }
        }
    }

    public void onRequest(Envelope envelope, Message.RoundRequest request) {
        if (state.isLayerSealed(layer)) {
            return;
        }
        int candidateId = envelope.sender();
        if (state.getStatus(layer) == DiskStatus.STALE) {
            if (state.hasStaleDisk(layer)) {
                QuorumRound.sendReply(state, candidateId, request, false);
            }
            return;
        }
        boolean granted = rules.decideRequest(
                candidateId, envelope.incarnation(), request.epoch(), request.logEnd(), supportsOther(candidateId));
        if (granted) {
            // Only the winner's first append extends this to a whole lease, so a split vote ends soon.
            supportCandidate(candidateId, timeouts.electionNanos() / 2);
        }
        QuorumRound.sendReply(state, candidateId, request, granted);
    }

    /** A candidate refuses pre-votes while it awaits its round, so the other candidate has given up or is unreachable. */
    private void campaignIfNoOtherCandidate() {
        Membership membership = context.getMembership();

        if (coversReachableVoters(grantorMask)
                && Integer.bitCount(grantorMask & membership.voterMask()) >= membership.getMajority()) {
            startCampaign();
        }
    }

    private boolean coversReachableVoters(int nodeMask) {
        return context.getMembership().listVoters().stream()
                .allMatch(
                        nodeId -> (nodeMask & (1 << nodeId)) != 0 || !peers.isReachable(nodeId, context.getNowNanos()));
    }

    private void startPreVote() {
        grantorMask = 0;

        isAwaitingOtherCandidate = false;
        preVoteId = context.ports().random().nextLong();
        preVotes = new Quorum(context.getMembership());
        context.broadcast(
                new Message.PreVote(layer, preVoteId, state.getLog(layer).getEnd()));
        onPreVoteReply(
                context.getNodeId(),
                new Message.PreVoteReply(layer, preVoteId, true, state.getEpoch(layer), state.getStatus(layer)));
    }

    /** A round that has timed out can still be won until this node campaigns again, which the backoff delays. */
    private boolean isAwaitingOwnRound(long nowNanos) {
        return round.isProgressing(nowNanos) || (round.isActive() && nowNanos - supportEndNanos < 0);
    }

    private boolean isEligible() {
        return !state.isLeader(layer)
                && state.mayLead()
                && context.getMembership().isVoter(context.getNodeId())
                && rules.canCampaign()
                && state.getStatus(layer) != DiskStatus.STALE;
    }

    private boolean supportsOther(int candidateId) {
        return state.isLeader(layer)
                || (supportedId != ClusterView.NO_NODE
                        && supportedId != candidateId
                        && context.getNowNanos() - supportEndNanos < 0);
    }

    /** Waits for the result of an election, for twice as long after each that had no winner. */
    private void supportCandidate(int nodeId, long durationNanos) {
        electionCount++;
        lastElectionNanos = context.getNowNanos();
        int backoffShift = Math.clamp(electionCount - ELECTIONS_WITHOUT_BACKOFF, 0, MAX_BACKOFF_SHIFT);
        long baseNanos = timeouts.electionNanos() / 2 + jitterNanos;
        backoffNanos = (baseNanos << backoffShift) - baseNanos;
        supportNode(nodeId, durationNanos + backoffNanos + stepDuration.getRoundAllowanceNanos());
    }

    /** A winner that a late candidate deposes at once does not show that the nodes wait long enough. */
    private void resetBackoff() {
        if (context.getNowNanos() - lastElectionNanos > 2 * timeouts.getContactNanos()) {
            electionCount = 0;
        }
        backoffNanos = 0;
    }

    private void supportNode(int nodeId, long durationNanos) {
        supportedId = nodeId;
        supportEndNanos = context.getNowNanos() + durationNanos;
        campaignNanos = supportEndNanos + rules.getCampaignDelayNanos() + jitterNanos;
        preVotes = null;
        hasAwaitedCandidate = false;
        isAwaitingOtherCandidate = false;
        remainingFastRetryCount = 0;
    }

    private long takeRetryDelayNanos() {
        if (remainingFastRetryCount > 0) {
            remainingFastRetryCount--;
            return context.getMembership().highestId() * getCampaignSpacingNanos();
        }
        return timeouts.heartbeatNanos() + jitterNanos + 2 * stepDuration.getRoundTripNanos();
    }

    private long getCampaignSpacingNanos() {
        return timeouts.heartbeatNanos() / 60 + stepDuration.getRoundTripNanos();
    }

    /** The nodes campaign in the order of their ids after {@code leaderId}, so that they do not split the vote. */
    private long computeSuccessionDelayNanos(int leaderId) {
        int rank = Math.floorMod(
                context.getNodeId() - leaderId, context.getMembership().highestId());
        return rules.getCampaignDelayNanos() + rank * getCampaignSpacingNanos();
    }

    private void drawJitter() {
        jitterNanos = context.ports().random().nextLong(timeouts.electionNanos() / 3 + 1);
    }
}
