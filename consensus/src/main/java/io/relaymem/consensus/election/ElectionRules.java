package io.relaymem.consensus.election;

import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.message.RoundKind;

/** What differs between the elections of the two layers. */
public interface ElectionRules {
    RoundKind getKind();

    /** Returns whether the layer lets this node campaign. */
    boolean canCampaign();

    /** Returns how long a leader's message keeps this node from supporting another candidate. */
    long getSupportNanos(long silenceTimeoutNanos);

    /** Returns whether a closed connection ends the support for a leader early. */
    boolean endsSupportOnDisconnect();

    /** Returns how much longer than its peers this node should wait before it campaigns. */
    long getCampaignDelayNanos();

    boolean acceptsCandidateLog(Position candidateEnd);

    /**
     * Adopts the request's epoch, decides on it and records the decision.
     *
     * @param supportsOther whether this node still supports another leader or candidate
     */
    boolean decideRequest(int candidateId, long incarnation, long epoch, Position candidateEnd, boolean supportsOther);
}
