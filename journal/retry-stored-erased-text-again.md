# A retry stored erased text again

Found by a model that tested compaction; it was a documented limit.

**Symptom.** After a forget and `compact`, a retry of the original write had no effect on the memories, but put the text into every node's WAL.

**Cause.** A repeat was recognized only when its entry was applied.

**Fix.** The leader looks up each write's request id in its applied state. If the id has a result or counts as evicted, the entry holds only the command's
header: the id, the namespace and the hash of the contents. Applying it gives the first result, a conflict or `REQUEST_ID_EXPIRED`, as before. If a finite
retention frees the id between the lookup and the entry, the answer is `REQUEST_ID_EXPIRED`, never an empty success. A retry whose original is not applied
yet is stored whole, but precedes the digest check of any compaction that covers a later forget.

Answering from the table without an entry was rejected: the answer would overtake the connection's earlier writes, and could be the preliminary result of a
long forget by filter.

**Tests.** `CompactionTest.retryDoesNotStoreErasedTextAgain`, and three in `RequestIdTest`, of which one looks up ids while another thread adds and evicts.

**Cost.** One hash lookup for each write on the leader's replica thread, and a lock in each partition of the request ids; neither was measured. A command of
version 4 can have no mutations. The retry's own evictions no longer let it apply again just as a finite retention ends.

**Remaining.** A UUIDv7 that f513f7e evicted is known only by a watermark, so its retry is stored whole.
