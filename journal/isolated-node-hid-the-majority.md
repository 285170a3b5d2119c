# A node that was cut off hid the majority from clients

Found by a model that tested the clients.

**Symptom.** A Python client that started at such a node never reached the others. Running redis-py clients failed for good once it stopped.

**Cause.** `CLUSTER SLOTS` omitted every peer that the node did not reach, and clients replace their addresses with that list.

**Fix.** `Shard` omits nodes only while a majority remains. The Python client also keeps all addresses from `CLUSTER INFO`, refreshes
after a retryable refusal or a redirect to an unknown node, and rereads its token file as the Java client does.

**Tests.** `ShardTest`, `test_client_uses_the_nodes_that_an_isolated_seed_omits` and `test_rotated_token_file_is_read_again`.

**Cost.** While most nodes are down, the reply lists them.
