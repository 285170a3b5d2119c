# Closing the Python client broke the calls of other threads

Found by a model that tested the connectors.

`close()` also closed the connections in use. Their calls raised `ValueError` or `AttributeError`, although nearly all of those writes
were applied. It now replaces the pool and closes the idle connections; an attempt closes its own when it finds its pool replaced.
`test_close_lets_the_call_of_another_thread_finish` shows it. A connection now outlives `close()` until its attempt ends.
