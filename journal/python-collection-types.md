# The Python client stored bytes as numeric tags, and keys as a vector

Found by a model that tested the connectors.

`tags=b"food"` stored the tags `100`, `102` and `111`, and a dictionary as `vector` stored its keys, because the client iterated over
any value. It now refuses bytes as `tags`, and a string, bytes, a mapping or a set as `vector`, with `INVALID_ARGUMENT`.
`test_collection_whose_elements_are_not_the_values_is_refused` shows it. The cost is one type check for each field.
