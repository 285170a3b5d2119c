"""Distributes the attempts of one event loop over one shared connection for each node."""

import asyncio
from contextlib import suppress

from ._node import Node
from ._retries import Call
from ._routing import Topology
from ._shared_connection import AttemptGroup, SharedConnection


class Multiplexer:
    """Only `close` may be called from another thread."""

    def __init__(self, loop: asyncio.AbstractEventLoop, topology: Topology) -> None:
        self._loop = loop
        self._topology = topology
        self._connections: dict[Node, SharedConnection] = {}

    def submit_attempts(self, calls: list[Call], deadline: float) -> AttemptGroup:
        """Return a group whose future is done once each of `calls` has a new `outcome`."""
        group = AttemptGroup(self._loop.create_future(), len(calls), deadline)
        for call in calls:
            connection = self._connections.get(call.node)
            if connection is None or connection.is_retired:
                connection = self._open_connection(call.node)
            connection.submit_attempt(call, group)
        return group

    def close(self) -> None:
        # The loop may be closed.
        with suppress(RuntimeError):
            self._loop.call_soon_threadsafe(self._retire_connections, set())

    def _open_connection(self, node: Node) -> SharedConnection:
        self._retire_connections({member for cluster in self._topology.clusters for member in cluster.nodes})
        connection = self._connections[node] = SharedConnection(self._loop, node)
        return connection

    def _retire_connections(self, kept_nodes: set[Node]) -> None:
        for node in self._connections.keys() - kept_nodes:
            self._connections.pop(node).retire()
