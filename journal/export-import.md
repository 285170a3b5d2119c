# Export and import

The options below were reasoned, and only the chosen ones were built.

## Paging loses memories

A list runs from the newest memory to the oldest, and a write moves its memory to the front. An export that only follows
cursors silently omits every unread memory that is updated meanwhile.

| Option | Verdict |
|---|---|
| Restart when the namespace changes | Never ends on a busy namespace. |
| Keep a pin on the node between pages | Ties the export to one node, and lets a slow client retain memory. |
| Read the front again, down to the index at which the previous pass began, until a pass needs one page | Chosen at first. A page is atomic, so the last pass misses nothing. |

The cursor now [does this for every client](paging.md), and the exporter makes one pass.

## Batches lose the order

Agents list the newest memories first. A batch gives all of its memories one version, so an import in batches would return
them by id. One write at a time keeps the order, but waits for an fsync on each line. The importer sends 1,000 single writes
at once, checks that the acknowledged indexes increase within each namespace, and repeats the tail if a retry reordered them.

## Running an import again

Request ids derived from the file would deduplicate for only 10 minutes, and within them would make a deliberate second import
after a forget do nothing. Plain overwriting is idempotent, but undoes what agents wrote between the runs. So each line has
`if_version` 0 by default.

Checked on three nodes: an import of 20,000 lines was killed after 13,000 and run again. A new export equalled the file,
line for line, apart from versions and timestamps. So did that of an uninterrupted import of 100,000. So did one of
20,000 during which the leader was killed. An export of those under about 180 random updates per second read 377 memories
twice, and wrote each of the 20,000 once.

## Times

Release 0.1.0 dropped `created_at_ms` and `updated_at_ms` without a message, and turned `expires_at_ms` into a TTL by the
importer's clock, which moved it by the write's latency. A remember now takes all three. An `expires_at_ms` below 10^12 is
refused, because a value in seconds would replace a memory with one that expires at once.
