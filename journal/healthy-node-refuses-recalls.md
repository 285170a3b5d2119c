# Health and status contradicted what a node did

Found by models that checked client histories, faults of links and resource limits.

| Symptom | Cause | Fix |
|---|---|---|
| A node that could not send had `/health` 200, and refused every recall. | A peer counted as reachable if its reports arrived. | Each report says whether its sender hears the receiver, and only then counts in the view's quorums. |
| A follower without a link to the leader had `/health` 200, and refused each recall of a written namespace after 1 s. | Any lag up to 16,384 entries counted as healthy. | After 2.7 s behind a peer that has a leader, without progress, it has 503 and refuses linearizable recalls at once. |
| A loading or wiped node had `phase` `legacy` long after the handoff. | The JSON kept to five phases ([contracts](contracts-review.md)). | It says `unknown`, as the commands do. |
| `lag_entries` was 0 with 391 committed entries unapplied. | It ended at the entries that were submitted to the apply threads. | It adds the pending ones, also for peers. An index jump waits for them, so that they are a difference of indexes. |

The peer must have a leader, because followers also differ during an election, when recalls have to continue.

**Failed attempt.** With 1.8 s, `RecallTest.followerThatLacksAWriteAnswersOnlyForOtherNamespaces` failed: it requires that other
namespaces are still served after two recalls have waited for 1 s each.

**Tests.** `HealthTest`, `ApplyThreadsTest.lagIncludesTheEntriesThatAreBeingApplied`, `MaintenanceTest.loadingNodeNamesNoOwner`, and the
mutations in `health.yaml`.

**Cost.** The stalled follower also refuses namespaces without a new write, so that its health is exact. A client that parses `phase` as
an enumeration needs a sixth value.
