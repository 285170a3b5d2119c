# The unread part of a pipeline overtook a write with an unknown outcome

**Found.** By two models, which tested the network edge and recorded histories. With both followers paused, a pipeline had a write
and 30,000 gets with `min_index`. The write got `OUTCOME_UNKNOWN`, 23,233 gets returned the old value, and the write then
committed.

**Cause.** Only the commands that the node had parsed were refused. The replica forgot a write at its deadline, so nothing could
tell later commands that it was still open.

**Fix.** A connection keeps the namespaces of such writes, and refuses their commands until the replica reports the decision. For
that, the node routes a `WriteBarrier`: a write with an empty command, which the leader does not append, but answers once it has
applied its log. The answer's index raises the `min_index` of the connection's recalls.

| Alternative | Why not |
|---|---|
| Refuse until the socket is empty | A client's buffers can hold more of the pipeline. |
| Close the connection | The commands of other namespaces would lose their replies. |
| Wait until this node has applied the write's position | A lost forward has no position, so its connection would be refused until the next election. |

**Wrong guess.** A test had no leader long after its dropped appends, which looked like a liveness bug in elections. A scripted cluster
intercepts pre-votes until `allowElections`, and the test had not called it.

**Tests.** In the simulator's `OrderTest`: `recallThatIsReadAfterAnUnknownOutcomeIsRefusedUntilTheDecision`,
`recallAfterAnUnknownOutcomeWaitsForTheLeadersLog`, `recallAfterALostForwardReplyIncludesTheWrite` and
`forwardCannotCommitAfterItsConnectionIsServedAgain`, with two mutations. The invariant `WriteDecision` checks each answer of a barrier
in random runs; 150 seeds of `RandomConnectionsTest` passed.

**Cost.** A retry on the same ordered connection gets `NO_QUORUM` until the leader has answered the barrier. A forward with an
empty command needs peer message version 5.
