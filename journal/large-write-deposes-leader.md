# A large write deposed the leader

Predicted by a model that read the timers, and reproduced by another on five nodes with 100 Mbit/s each.

**Symptoms.** Four batches of 3.9 MB and their retries raised the epoch from 4 to 23, and other users' writes failed.

**Cause.** One entry for four followers takes 1.25 s at that rate, and heartbeats wait behind it. Only a whole message counted as
contact, so the followers campaigned while the leader's bytes arrived.

**Fix.** A follower counts the bytes of a slow message as contact, and sends `AppendProgress`, so that the leader does not step down
after 1.8 s. That message counts for neither commits nor the leader's authority. Heartbeats on a connection of their own were
rejected: they would overtake the entries that they name, and cause retransmissions.

**Tests.** `SlowLinkTest.slowEntryDeposesNoLeaseHolder` and `slowEntryDeposesNoRaftLeader`.

**A regression.** The first version had no time limit. A model that tested it noted that a leader whose own link stays saturated was then
never replaced. Partial messages now count for 3.6 s in a row (`leaderWhoseLinksStaySaturatedIsReplaced`).

**Cost.** Such a leader is replaced up to 3.6 s later than before. An entry that takes longer still deposes its leader.

## Its retries never got a result

The entry outlasts the request's 1.4 s, and each retry was replicated whole, with the same outcome. The leader now keeps the SHA-256 and
the result of up to 64 abandoned writes above 256 KiB until its epoch ends, and answers an equal command from them. It keeps only
results that the request-id table stores, because the retry of another write can succeed. A lookup in the engine's request ids was rejected: apply threads own them.
Test: `SlowLinkTest.retryOfASlowEntryGetsItsResultWithoutAnotherEntry`.

A follower ignored a reply that came after its deadline, and forwarded the whole command at each retry. It now keeps the late results of its large
forwards in the same way. Unlike the leader, it forwards a retry while no result is known, because the first forward may have been lost.
Tests: `forwardedRetryOfASlowWriteGetsItsResult`, whose retry now has the first attempt's bytes, as a client's does, and
`retryOfALostForwardIsForwardedAndAnswersTheNextRetry`. Cost: one SHA-256 of each large forward that misses its deadline, and of each later command of that length.

A model that tested a follower's link at 10 Mbit/s found that all seven attempts of a batch with a failed condition got `OUTCOME_UNKNOWN`. The follower kept
only successes, and the leader strips a retry only after it has crossed the link. Both now also keep `NOT_FOUND` and `VERSION_MISMATCH`, which are final.
Test: `forwardedRetryOfAFailedSlowWriteGetsItsResult`.

**Not fixed.** Writes behind such an entry can still miss their own deadline. The retry of a write that
got `MEMORY_FULL` crosses the link again. Keeping that failure was rejected on paper: another attempt may have succeeded since, also under a
leader that this one has not heard of, and the client would be told that an applied write had failed.

A model that tested the core found the same for `REQUEST_ID_CONFLICT` and a future UUIDv7, through a follower at 10 Mbit/s: six of six attempts got `OUTCOME_UNKNOWN`.
These refusals can change too, with a finite retention or with time, so keeping them would trade a retryable error for a possible wrong answer.
`forwardedRetryOfASlowWriteWithAUsedIdGetsItsError` is expected to fail.

## Slow legacy entries and the Raft election

A partial message names no layer, so it counts as contact in each layer that its sender leads. If a lease holder gives up Raft's leadership in the phase
`shadow` without telling anyone, its slow legacy entries hide that. The same limit of 3.6 s ends this
(`slowLegacyEntriesDelayARaftElectionOnlyForABoundedTime`), and only migration commands wait for Raft in that phase, so nothing was changed.
