# A silent name server held a Python call beyond its timeout

Found by a model that read the client after the same bug was fixed in Java.

redis-py calls `getaddrinfo`, which has no timeout, whenever it connects. The client now connects on another thread and waits for it
until the request's deadline. `test_silent_name_server_ends_at_the_timeout` shows it. The cost is one short-lived thread for each new
connection. The constructor has no deadline, and waits as long as the resolver does.
