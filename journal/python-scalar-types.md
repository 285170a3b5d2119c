# The Python client refused UUIDs and NumPy integers

Found by a model that tested integrations.

**Symptom.** A `uuid.UUID` id, a NumPy integer and a TTL of `86400000.0` got `INVALID_ARGUMENT`. An empty iterator as `tags` kept the old tags.

**Cause.** redis-py and `json` encode only built-in types, and an iterator is true even if it is empty.

**Fix.** `convert_scalar` converts them, integer fields accept a whole float below 2^53, and a change copies any iterable.

**Tests.** The last two of `test_connections.py`. The added CPU time was not measured.
