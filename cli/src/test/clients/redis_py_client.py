"""Executes commands with redis-py, configured as in docs/clients/redis.md."""

import os
import sys

from line_protocol import serve_commands
from redis import RedisCluster
from redis.exceptions import RedisClusterException, RedisError

ca_file = os.environ.get("RELAYMEM_CA_FILE")
client = RedisCluster(
    host=sys.argv[1],
    port=int(sys.argv[2]),
    socket_timeout=2.5,
    decode_responses=True,
    password=os.environ.get("RELAYMEM_TOKEN"),
    **({"ssl": True, "ssl_ca_certs": ca_file} if ca_file else {}),
)
serve_commands(client.execute_command, (RedisError, RedisClusterException))
