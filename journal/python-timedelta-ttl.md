# The Python client took a NumPy duration for milliseconds

Found by a model that tested the clients.

`ttl_ms=numpy.timedelta64(1, "Y")` was sent as 1 ms. That type is registered as `Integral`, and `int` drops its unit. The client now converts
only integers that have `__index__`, so it refuses a duration with `INVALID_ARGUMENT`. `test_duration_with_a_unit_is_refused` shows it. The fix has no cost.
