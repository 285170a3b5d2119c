# Journal

Each entry records one design decision, measurement or bug: the problem, the options with their numbers, and what failed.
An entry describes the code of its time. The [internals](../docs/internals/README.md) describe today's.

## Read first

| Entry | Why |
|---|---|
| [Stopping the old lease holder](handoff.md) | The central problem: one writer, although the old one may be paused with a valid lease |
| [Noticing an old disk](disk-recovery.md) | Why each node has a witness and a disk status |
| [The read barrier](read-barrier.md) | How any node answers a linearizable recall |
| [Probes](probes.md) | How a client does that in one round trip |
| [Request ids](request-ids.md) | Retries that apply once, without a time limit |
| [Cluster time](cluster-time.md) | TTLs that survive wrong clocks |
| [The engine's layout](engine-memory-layout.md) | Millions of memories outside the heap |
| [Moving slots](slot-moves.md) | The handoff between clusters |
| [The simulator](simulator.md) | How the protocol is tested |
| [Where the time goes](time-in-1da26b19.md) | The measurements that decided what to redesign |
| [The tail at high rates](tail-at-high-rates.md) | What limits the main job |

## Handoff, elections and membership

- [Settings of the cluster](cluster-settings.md)
- [Election backoff on slow disks](election-backoff.md)
- [Excluding silent nodes](exclusion.md)
- [Election timeouts from measurements](failover.md)
- [Leader transfer and graceful stop](graceful-stop.md)
- [Stopping the old lease holder](handoff.md)
- [Replacing a machine](machine-replacement.md)
- [Changing the membership](membership.md)
- [A leader that is slow, lossy or unreachable resigns](resigning-leaders.md)
- [The write gap after a killed leader](write-gap.md)

Bugs:

- [A large write deposed the leader](large-write-deposes-leader.md)
- [A replaced machine demoted its replacement](replaced-machine-demoted-its-replacement.md)
- [A replacement machine was not reached by peers that knew only its old address](replacement-not-reached-by-outdated-peers.md)
- [A slow link kept a handoff in `sealing`](slow-link-stalls-handoff.md)

## Recalls: barriers and probes

- [Applying beside probed recalls, up to 1,000,000 requests/s](applying-beside-recalls.md)
- [Overlapping barrier rounds](barrier-rounds.md)
- [Repeats of recalls on hot namespaces](hot-namespaces.md)
- [Keeping a busy client on probes, and its failover short](probes-at-high-rates.md)
- [Probes: a linearizable recall in one round trip](probes.md)
- [Read barrier: two peers, all peers, or the leader](read-barrier.md)
- [One recall path](recall-path.md)

Bugs:

- [A lagging node far from its peers refused recalls of untouched namespaces](distant-namespace-rounds.md)

## Disks, forks and damaged data

- [Keeping a digest difference](digest-verdicts.md)
- [Noticing an old disk](disk-recovery.md)
- [Moved disks and forks](moved-disks-and-forks.md)

Bugs:

- [A node accepted its disk under another dimension or node count](changed-cluster-parameters.md)
- [A digest check waited 15 s for reports that could not come](check-waited-for-lost-reports.md)
- [A bit that flipped between nodes was stored](corruption-between-nodes.md)
- [A flipped bit in RAM passed every digest check](damaged-record-in-ram.md)
- [A declared empty disk was refused by a restored cluster after a restart](declared-empty-disk.md)
- [A running node did not notice that its witness was deleted](deleted-witness.md)
- [A diverged node answered recalls with `min_index`](diverged-node-answers-min-index.md)
- [`migrate check` forgot a difference, or passed without evidence](forgotten-digest-difference.md)
- [`init-node` on a replaced disk could lose acknowledged writes](formatted-replacement-disk.md)
- [An interrupted quarantine kept forgotten text for ever](interrupted-quarantine.md)
- [A node without its snapshot started as current](lost-snapshot-manifest.md)
- [A rejoin after `declare-current` deleted the quarantine](quarantine-after-an-override.md)
- [Two old disks lost acknowledged writes](two-old-disks.md)
- [An unreadable file was taken for an absent one](unreadable-file-taken-for-absent.md)
- [A witness that another user could write was trusted](witness-of-another-user.md)
- [The tmpfs check read a hidden mount](witness-on-a-stacked-mount.md)

## Clocks and expiry

- [Cluster time](cluster-time.md)
- [One B+ tree for a namespace's expiry times](expiry-trees.md)
- [Expiry: logical first, freeing afterwards](expiry.md)
- [A TTL refresh that keeps the version](ttl-refresh.md)

Bugs:

- [Clocks that are ahead after a full reboot end TTLs](clocks-ahead-after-reboot.md)
- [A restored witness had no clock anchor](deleted-clock-anchor.md)
- [Times stayed behind although three wall clocks were correct](disagreeing-anchors.md)
- [Downtime after a clock correction](downtime-after-clock-correction.md)
- [A minority's uptime clocks ended TTLs early](minority-uptime-ends-ttls.md)
- [Two wrong wall clocks of five set the time](minority-wall-clocks.md)
- [Linearizable recalls returned expired memories](overdue-memories.md)
- [A node refused all recalls while a peer's time stayed ahead](recalls-refused-beside-a-later-time.md)
- [A resumed node returned and updated an expired memory](resumed-node-returns-expired-memory.md)
- [A reverted clock step counted as downtime](reverted-step-before-reboot.md)
- [A reboot that corrected the clocks ended TTLs](reverted-step-ended-ttls.md)
- [A suspended leader ended TTLs early](suspended-leader-ends-ttls.md)
- [A suspended node that had missed entries moved the time back](suspended-node-rewinds-time.md)
- [One suspended machine moved the time back](suspended-node-set-the-time.md)
- [A time in another unit deleted the wrong memories](time-units.md)
- [TTLs after a restore: why no fix exists](ttls-after-a-restore.md)
- [A wall clock step with an equal uptime jump ended TTLs early](uptime-jump-with-a-clock-step.md)

## WAL, snapshots and large nodes

- [A lagging peer catches up from the WAL](catching-up-from-the-wal.md)
- [Large nodes and short restarts](large-nodes.md)
- [The time of a restart](restart-time.md)
- [Snapshots under sustained writes, and their loading](snapshot-cost.md)
- [Failing and slow snapshot downloads](snapshot-downloads.md)
- [Buffered or direct I/O, and background writes](storage-io.md)
- [Distinguishing a torn tail from damage and from an old disk](storage-recovery.md)

Bugs:

- [A download replaced a good snapshot before it was loaded](download-replaced-snapshot-before-load.md)
- [A full log beside a large reply ended a node](full-log-exhausts-direct-memory.md)
- [The quorum waited for snapshot downloads](quorum-waited-for-downloads.md)
- [A stall restarted a snapshot download, or blocked its source](stalled-snapshot-downloads.md)
- [A slow disk halted a leader or a fetching candidate](wal-buffer-overflow.md)

## Engine, request ids and quotas

- [Applying writes in runs](apply-in-runs.md)
- [Fewer writes that wait for others](apply-order.md)
- [Counting overhead towards max-memory](counted-overhead.md)
- [Exact recalls and snapshots beside one writer](engine-concurrency.md)
- [The engine's cost in a cluster](engine-cost-in-a-cluster.md)
- [Off-heap layout and allocation](engine-memory-layout.md)
- [How the engine reads native memory](engine-native-access.md)
- [Gathering and encoding a recall's records](engine-recall-replies.md)
- [Applying a write](engine-write-path.md)
- [Fingerprints on disk](fingerprints-on-disk.md)
- [Applying on several threads](parallel-apply.md)
- [Usage and quotas](quotas.md)
- [Request ids without a time limit](request-ids.md)

Bugs:

- [Fingerprints refused every client's writes](fingerprints-fill-memory.md)
- [A burst of updates blocked other users for minutes](update-bursts-block-cluster.md)

## Search and filters

- [Approximate search](approximate-search.md)
- [Exact vector search: float32 or a quantized first pass](engine-vector-scan.md)
- [Filters, counts and the namespace listing](filters.md)
- [Forget by filter](forget-by-filter.md)
- [The exact scan of long vectors](high-dimension-scan.md)
- [Keyword and hybrid recall](keyword-recall.md)
- [Paging under writes](paging.md)
- [One search on several cores](parallel-search.md)
- [Postings for selective filters](postings.md)
- [Searches and lists across namespaces](prefix-recalls.md)
- [float16 and int8 vectors](vector-types.md)

Bugs:

- [Paging returned a memory that one batch had forgotten and created again](paging-recreated-memory.md)

## Connections and flow control

- [Bulk loads into nodes with one CPU](bulk-loads.md)
- [Order and backpressure in a pipeline](pipelines.md)
- [10,000 TLS clients reconnect at once](reconnection-storms.md)
- [Order, backpressure and admission](server-flow-control.md)
- [Long scans under overload](worker-overload.md)

Bugs:

- [Late replies from a stalled disk and from saturated CPUs](answer-bound.md)
- [Deep windows and unread pipelines](deep-window-refused.md)
- [A half-closed connection got a truncated reply](half-close-truncates-reply.md)
- [Idle connections exhausted the heap](idle-connections-exhaust-heap.md)
- [A condition in a query string was ignored](ignored-query-string.md)
- [Inline commands stored other text than Redis would](inline-escapes.md)
- [A very large HTTP reply was refused at nearly every retry](oversized-reply-always-refused.md)
- [The unread part of a pipeline overtook a write with an unknown outcome](overtaken-unknown-write.md)
- [A node's pause was charged to its clients](pause-charged-to-client.md)
- [Idle connections to the peer port took all descriptors](peer-port-exhausted-descriptors.md)
- [A large pipelined write overtook the write before it](reordered-pipelined-writes.md)
- [Checks were made when a request was parsed, not when it ran](revoked-token-in-pipeline.md)
- [A client that kept reading was closed as stalled](slow-reader-truncated.md)
- [Full buffers closed the smallest connections](small-connections-evicted.md)
- [A stopping node executed a write and did not answer it](stop-drops-executed-write.md)
- [Batches with many short tags exhausted the heap](tagged-batches-exhaust-heap.md)
- [A TLS half-close dropped the replies](tls-half-close.md)
- [Batches of updates exhausted the heap](update-batches-exhaust-heap.md)

## Threads, CPU and warm-up

- [The JIT compiler at a handoff, an election and a restart](cold-start.md)
- [Event loops that wait for a CPU](cpu-pinning.md)
- [How an event loop waits: epoll, io_uring, spinning](event-loop-waiting.md)
- [The leader's code is cold on a follower](failover-warm-up.md)
- [HTTP speed](http-speed.md)
- [The CPU of an idle node](idle-cpu.md)
- [Which loop serves a connection](loop-balancing.md)
- [CPU at mean load](mean-load-cpu.md)
- [The CPU time of nodes with one CPU](one-cpu-regression.md)
- [Removing what served five nodes on one host](one-host-removals.md)
- [Four full loops beside two free cores](overflow-thread.md)
- [The cost of a recall on its loop](recall-cost.md)
- [Resident memory at mean load](resident-memory.md)
- [One event loop for the replica and its clients](server-event-loop.md)
- [Peer connections](server-peer-transport.md)
- [Threads of a node on many cores](threads.md)
- [The write path](write-path.md)
- [The write tail after a restart, and under heavy writes](write-tail.md)

Bugs:

- [A starting node hung before its load](class-initialization-deadlock.md)

## Fleets, slot moves and zones

- [The commands that grow and shrink a fleet](fleet-commands.md)
- [One command after all machines have rebooted](fleet-repair.md)
- [Which node does a redirect to another cluster name?](fleet-routing.md)
- [Clusters that are lost, restored or silent during a move](lost-clusters.md)
- [Moving slots between clusters](slot-moves.md)
- [Zones](zones.md)

Bugs:

- [One absent cluster directory blocked a fleet's commands](absent-cluster-directory.md)
- [Commands acted on another cluster at the same address](commands-reach-another-cluster.md)
- [`fleet status` called healthy nodes unreachable](fleet-connection-burst.md)
- [A fleet file that was unreadable once was never adopted](fleet-file-not-reread.md)
- [`fleet status` succeeded while a cluster was down](fleet-status-exit.md)
- [A recreated cluster of a fleet owned all slots](recreated-cluster-owned-all-slots.md)
- [A reused address caused an endless redirect loop](redirect-loop-after-address-reuse.md)
- [Redirects to a distant cluster named a follower](redirect-missed-distant-leader.md)

## Upgrades

- [The cluster version](cluster-version.md)
- [Opening the data of a release](release-fixtures.md)
- [Upgrading node by node](rolling-upgrade.md)

Bugs:

- [A disk of c1a6d1b without its snapshot was current after the upgrade](released-disk-without-snapshot.md)
- [A return to c1a6d1b dropped the writes made since the upgrade](rollback-dropped-writes.md)
- [The backup before an upgrade could not be restored by the old release](upgrade-backup-format.md)

## Backup, restore and erasure

- [Erasing forgotten text, and backups](compaction-and-backup.md)
- [Restores: lost indexes and wrong files](restore.md)

Bugs:

- [One faulty follower failed every backup](backup-from-faulty-follower.md)
- [A peer's snapshot stored erased text again](download-stored-erased-text-again.md)
- [Failed compactions filled the disk](failed-compactions-fill-the-disk.md)
- [A frozen node hung `backup create`](frozen-backup-source.md)
- [An interrupted `cluster up --restore` was refused, or replaced by an empty cluster](interrupted-restore-refused-or-discarded.md)
- [An interrupted restore could not be repeated](interrupted-restore.md)
- [A lost `min_index` was retried for ever](lost-index-retried-for-ever.md)
- [Without `compaction.manifest`, a missed compaction was skipped](missing-compaction-manifest.md)
- [A repeated `compact --local` hung](repeated-local-compaction-hangs.md)
- [A restore elected no leader after machine replacements](restore-after-replacement.md)
- [A local fleet's member could not be restored with another node count](restore-node-count.md)
- [A backup that resumed during `compact` retained forgotten text](resumed-backup-retained-forgotten-text.md)
- [A retry stored erased text again](retry-stored-erased-text-again.md)

## Security

- [Rotating credentials](credential-rotation.md)
- [Tokens, TLS and bad input](security.md)
- [Revoking tokens](token-revocation.md)

Bugs:

- [Clients without a token filled the reply buffers](anonymous-clients-filled-reply-buffers.md)
- [`AUTH` truncated long tokens](auth-truncated-long-tokens.md)
- [`certificate` undid the first step of an authority's rotation](certificate-replaced-authority-list.md)
- [A page with a rebound host name could read `/health`](health-readable-under-rebound-host.md)
- [A configuration without TLS started beyond loopback](plaintext-beyond-loopback-by-default.md)
- [A repeated `token revoke` revoked the replacement token](repeated-revocation.md)
- [`token revoke` made the tokens file unreadable for release 0.1.0](revocation-in-half-upgraded-fleet.md)
- [A wiped node of a grown cluster heard too few peers](revocations-in-a-grown-cluster.md)
- [A revoked token's connection escaped the limits of anonymous clients](revoked-connection-escaped-limits.md)
- [A revoked token worked on a node that had lost its list](revoked-token-after-lost-list.md)
- [A token that was revoked after a backup worked after the restore](revoked-token-after-restore.md)
- [Restored nodes accepted a revoked token until the node with the kept list started](revoked-token-before-kept-list.md)
- [`cluster up --hosts` sent tokens unencrypted](tls-beyond-loopback.md)

## Commands and monitoring

- [Host names that change their address](host-names.md)
- [The archive](packaging.md)

Bugs:

- [Undecodable arguments merged namespaces](argument-encoding.md)
- [An id that started with -h printed the help](argument-taken-for-help.md)
- [Two rolling restarts stopped a majority](concurrent-rolling-restarts.md)
- [The dashboard showed states that were not true](dashboard-claims.md)
- [The dashboard plotted refusals as traffic](dashboard-plotted-refusals-as-traffic.md)
- [A halting node hung on its standard error](halt-blocked-by-standard-error.md)
- [Health and status contradicted what a node did](healthy-node-refuses-recalls.md)
- [A later `cluster up` repeated an interrupted first one](interrupted-first-start.md)
- [A node opens its client ports while it is still behind (open)](late-node-opens-its-ports.md)
- [`cluster down` missed a node that was started with `--config=FILE`](node-with-config-equals-sign-not-found.md)
- [A follower with a hung disk counted as healthy](stalled-disk-counted-as-healthy.md)
- [A write command could not be repeated safely](unknown-outcome-without-request-id.md)
- [`cluster down` succeeded while nodes ran](untracked-node-processes.md)

## Clients

- [Larger batches without a longer wait](client-batches.md)
- [The client's CPU per request](client-cpu.md)
- [The client's part of the second after the leader's death](client-failover.md)
- [Slow scans inside a shared client](client-isolation.md)
- [Client routing, retries and hedging](client-routing.md)
- [Following slots and leaders that the client cannot predict](client-slot-moves.md)
- [How many recalls a client probes when they share no packets](low-rate-probe-share.md)
- [Clients that probe](probing-clients.md)
- [Asyncio and pipelines in the Python client](python-asyncio.md)
- [The Python client](python-client.md)
- [Stock Redis clients](redis-clients.md)
- [Clients with a low rate](sparse-clients.md)

Bugs:

- [Clients took an address for a cluster](client-at-a-reused-address.md)
- [Client calls outlasted their timeout](client-calls-beyond-their-timeout.md)
- [Two ways in which the client kept itself overloaded](client-overload.md)
- [A running client took a new cluster for a restore](client-used-a-new-cluster.md)
- [A node that was cut off hid the majority from clients](isolated-node-hid-the-majority.md)
- [Large writes kept the Java client on a paused leader](java-client-stayed-on-a-paused-leader.md)
- [Large requests never succeeded on a slow link](large-requests-on-slow-links.md)
- [The Java client stored other commands as a memory's text](partial-command-after-heap-exhaustion.md)
- [Closing the Python client broke the calls of other threads](python-close-during-calls.md)
- [The Python client stored bytes as numeric tags, and keys as a vector](python-collection-types.md)
- [A silent name server held a Python call beyond its timeout](python-name-lookup-timeout.md)
- [The Python client refused UUIDs and NumPy integers](python-scalar-types.md)
- [The Python client took a NumPy duration for milliseconds](python-timedelta-ttl.md)

## Export and import

- [When a command may replace a file](existing-files.md)
- [Export and import](export-import.md)
- [An import resumes only on request](import-spooled-pipes.md)

Bugs:

- [An export exhausted a small heap](export-exhausts-heap.md)
- [An export replaced another cluster's export](export-of-another-cluster.md)
- [A partial copy replaced its source's export](export-replaced-by-a-partial-copy.md)
- [The rerun of an import counted forgotten memories as imported](import-counted-forgotten-lines.md)
- [An import dropped or changed memories with expiry times](import-expiry-times.md)
- [An import held lines that it reported as progress](import-held-lines.md)
- [The rerun of a piped import revived memories after its producer had stopped](import-rerun-after-a-stopped-producer.md)
- [A late rerun of an import revived memories](import-rerun-after-eviction.md)
- [The rerun of an import deleted a rewritten memory](import-rerun-deletes-update.md)
- [The rerun of an import from a pipe revived memories](import-rerun-from-a-pipe.md)
- [A rerun of an import revived memories and changed the order](import-rerun.md)
- [A JVM warning became the first line of an export](jvm-warning-in-the-output.md)
- [Export and import did not compare the id of a starting cluster](transfer-skipped-a-starting-cluster.md)
- [A truncated node table made an export omit a cluster](truncated-node-table.md)

## MCP server and agent frameworks

- [A LangGraph store on namespaces with one vector for each memory](langgraph-store.md)
- [The LangGraph store and the asyncio client against their targets](langgraph-and-asyncio-targets.md)
- [Embedding text for the MCP server](mcp-embedding.md)
- [Repeats, stale vectors and reindexing in the MCP server](mcp-integrity.md)
- [The MCP server: the current revision, noisy endpoints, and a reindex without state](mcp-stateless-reindex.md)
- [OpenAPI, the TypeScript client and the mem0 store](typescript-client.md)

Bugs:

- [An accented name made an English fact unsearchable](mcp-accented-name.md)
- [A decomposed `≠` was embedded as `=`](mcp-decomposed-negation.md)
- [`mcp --dir` of one fleet member refused the other clusters](mcp-directory-of-a-fleet-member.md)
- [MCP stored a repeated fact twice](mcp-duplicate-fact.md)
- [MCP scored vectors that did not represent their text](mcp-misleading-vectors.md)
- [An MCP recall missed memories without a warning](mcp-missed-memories.md)
- [MCP stored a fact twice after another client's edit](mcp-repeat-after-an-edit.md)
- [The MCP server left calls unanswered](mcp-unanswered-calls.md)
- [Vectors of c1a6d1b ranked wrongly after the upgrade](mcp-upgraded-vectors.md)
- [The MCP server used another cluster at its directory's ports](mcp-used-another-cluster.md)
- [Four failures of the clients and the MCP server with unusual input](minor-connector-failures.md)
- [A reindex changed the list order](reindex-changed-the-order.md)

## Simulator, chaos and tests

- [Bugs found by the recorded workload](chaos-bugs.md)
- [Client tests that no pause can fail](client-tests-in-simulated-time.md)
- [Chaos for a fleet that changes](fleet-chaos.md)
- [Checking recorded histories](history-checker.md)
- [Other gray failures](other-gray-failures.md)
- [Running the tests in parallel](parallel-tests.md)
- [Power loss on all five nodes](power-loss.md)
- [Injecting faults into real processes](real-process-tests.md)
- [Showing that the safety tests can fail](scenarios-and-mutations.md)
- [Gray failures in the random runs](simulated-gray-failures.md)
- [Bugs that random runs found](simulator-bugs.md)
- [A hung disk in the compaction before a snapshot offer](hung-compaction-before-an-offer.md)
- [A resumed leader whose time stays behind](resumed-leader-stays-behind.md)
- [The design of the simulator](simulator.md)

Bugs:

- [The fixtures of c1a6d1b failed on a machine that had run for 21 minutes](fixture-anchor-of-another-boot.md)
- [A flood test failed on a node without CPU](flood-test-without-cpu.md)
- [`./relaymem test` stopped for missing tools](missing-test-tools.md)
- [The recorder counted its own disk as a late reply](recorder-delay.md)

## Load generator

- [Checked workloads with TTLs and real embeddings](expiring-and-embeddings-workloads.md)
- [One cluster as a fleet sees it](fleet-share-workload.md)
- [The generator's own CPU time](generator-cost.md)
- [The load generator](load-generator.md)
- [A benchmark that looks like a deployment](network-delay.md)
- [A thousand plain clients](plain-clients.md)

## Measurements

- [The baseline](baseline.md)
- [What the correctness fixes cost](cost-of-correctness-fixes.md)
- [The main job on loopback before 1da26b19](figures-before-1da26b19.md)
- [The main job after the redesign: the last runs](main-job-after-growth.md)
- [Figures of earlier commits: the main job, peers and single operations](figures-of-earlier-commits.md)
- [Figures of the search types, the quotas and the clients](figures-of-interfaces.md)
- [Figures of the engine, slot moves, the simulator and chaos](figures-of-internals.md)
- [Figures of operations](figures-of-operations.md)
- [The fleet in three zones, on separate machines](fleet-in-three-zones.md)
- [400 nodes on one machine](fleet-scale.md)
- [The tail of `fleet-share`: the tools' error and the product's](fleet-share-tail.md)
- [Long and side-by-side measurements](measurements.md)
- [The slowest operations](operation-speed.md)
- [Each operation against 1da26b19](operations-against-1da26b19.md)
- [Configuring the peers fairly](peers.md)
- [Where the CPU time goes](roofline.md)
- [The main job on five separate machines](separate-machines.md)
- [What made the releases after f513f7e slower](slowdown-since-f513f7e.md)
- [The soak](soak.md)
- [The tail of the main job above 500,000 requests/s](tail-at-high-rates.md)
- [Where the time goes after the changes to the loops, the client and applying](time-after-the-first-redesign.md)
- [Where the time goes in 1da26b19](time-in-1da26b19.md)

## Reviews and independent checks

- [An independent check of the grown system](independent-check-of-the-grown-system.md)
- [An independent check of exclusion, membership changes and slot owners](check-of-exclusion.md)
- [An independent check of slot moves and membership changes](check-of-moves-and-membership.md)
- [An independent check of search, vector types and quotas](check-of-search-and-quotas.md)
- [Review of probes and parallel applying](concurrency-review.md)
- [Review of the outside contracts](contracts-review.md)
- [The docs contradicted each other](contradictions-in-the-docs.md)
- [Design review](design-review.md)
- [Review: a first use](first-use-review.md)
- [Review of the promises](promises-review.md)
- [A second check of three limits](remaining-limits-review.md)
- [The reproductions, and the data and programs of three releases](reproductions-and-releases.md)
- [Bugs found by reading the code](review-bugs.md)
- [Review of the changed tests](review-of-changed-tests.md)
- [Review of the tests that changed after 1da26b19](review-of-tests-after-1da26b19.md)
- [Review of the tests that changed after 4667dd7f](review-of-tests-after-4667dd7f.md)
- [Review of the tests that changed after e85a38b3](review-of-tests-after-e85a38b3.md)
- [Review of the changes after 11c360d9](review-of-the-last-changes.md)

## Structure of the code and the manual

- [One package for the formats of earlier releases](compat-packages.md)
- [Separate class paths for the node, the operator's commands and the test tools](module-split.md)
