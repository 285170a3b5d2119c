# The slowest operations

Every operation was timed on small and large inputs; docs/operation-speed.md has the results. Large HTTP replies are in
http-speed.md. The comparisons here used three nodes on 8 busy vCPUs of an AMD EPYC, and are single runs unless two are given.

## Listing namespaces

Each page read all names, so a full listing was quadratic.

| Option | Outcome |
|---|---|
| A sorted set on the heap | Rejected (reasoned): a million names would lengthen collections. |
| A sorted array for each shard | Rejected (reasoned): insertion is linear, so loading becomes quadratic instead. |
| A treap for each shard, linked through the namespaces | Chosen. It costs 16 bytes for each namespace, and a descent when one is created, loaded or dropped, which was not timed by itself. |

Paging through 200,000 random names over HTTP fell from 6.2 and 5.7 s to 0.9 and 0.7 s. A page of 1,000 takes about 4 ms with
40,000 or 200,000 namespaces. The shards are still read in turn, so a page visits about five times the names that it returns.

## Backup

The guess was the fsync of each MiB. The first comparison, of whole commands, showed no gain (9.4 and 9.6 s against 9.8 and
8.9 s for 637 MB); half of that time is the snapshot, the verification and the JVM's start. The second timed the copy alone, from
the file's creation to its last write:

| Copy rate, MB/s (whole command, s) | HTTP client buffers of 16 KiB | 256 KiB |
|---|---|---|
| Buffered writes, each MiB synced | 89 (11.5) | 120 (9.1) |
| Direct writes by a second thread, each 32 MiB synced | 141 (10.2) | 187 (9.0) |

Both changes were kept, though the whole command gains little at this size. Serial GC made it slower (146 MB/s). The command
still uses 8 s of CPU, and requests one MiB at a time. Larger chunks were not tried, because the node's event loop copies each.

## Export and import

Large texts were the worst case, at 30 MB/s. In the export, 37% of the main thread went to the regular expression that finds
control characters. A loop cut the command for 145 MB from 6.6 to 4.7 s. The rest is mostly conversions between UTF-8 and
strings, and JSON. The import parses its file twice, so that a bad line stops it before the first write; it was left alone.

## Long scans in the Java client

A node that had sent nothing for 100 ms counted as paused, so a lone long scan went to one node after another. A longer
threshold would delay the failover from a paused node. The client now sends a get after a quarter of that time. The get has the
scan's namespace and `min_index`, so it needs no other permission, and a partitioned node cannot answer it, as it could a
`PING`. The ordinary hedge still runs the scan on a second node, within its budget. A test with scripted nodes covers this; the
saved CPU time was not measured.

## The same machine, at half the speed

The manual's tables are of 897bbf5, in a slow period of the host without steal time. Redis, run minutes later, saturated at 571,000 requests/s on
`point`, against 1.2 to 1.5 million on faster hosts. Earlier on this machine, a small pipelined RESP get cost 5.6 µs instead of 12, a remember 99
instead of 180, and a metadata filter that matches none of 100,000 memories took 19 to 33 ms instead of 43 to 75. Write p99 beside bad input was 6 ms instead of 12 to 15.
