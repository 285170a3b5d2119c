"""The unordered connections that carry probes and probed recalls."""

import math
import os
import socket
import threading
import time
from collections.abc import Callable
from typing import Any

import redis

from ._encoding import Arguments
from ._probes import Report, Reporter
from ._transport import get_socket, reset_connection

_RECONNECT_DELAY_S = 0.25
_UNSUPPORTED_DELAY_S = 60.0
_MAX_CONNECTION_COUNT = 1024

_MAX_UNANSWERED_COUNT = 64
"""So many probes fit in a socket's buffer, so sending to a paused node never blocks."""


class ProbeConnection:
    """A connection that may be reused before its last reply has arrived. Sequence numbers identify late replies."""

    def __init__(self, connection: redis.Connection) -> None:
        self._connection = connection
        self._last_sequence = -1
        self._unanswered_count = 0

    def get_socket(self) -> socket.socket:
        return get_socket(self._connection)

    def send_command(self, arguments: Arguments) -> None:
        if self._unanswered_count >= _MAX_UNANSWERED_COUNT:
            raise redis.TimeoutError(f"{self._unanswered_count} probes are unanswered")
        self._connection.send_command(*arguments)
        self._last_sequence += 1
        self._unanswered_count += 1

    def read_reply(self) -> Any:
        """Read the replies that have arrived, at least one. Return that to the last command, or else None."""
        while True:
            sequence, reply = self._connection.read_response()
            self._unanswered_count -= 1
            if sequence == self._last_sequence:
                return reply
            if not self._connection.can_read(0):
                return None

    def close(self) -> None:
        if self._unanswered_count:
            reset_connection(self._connection)
        else:
            self._connection.disconnect()


class ProbePool:
    """The probe connections to one node. A thread opens them, so that no recall waits for an unreachable node."""

    def __init__(self, create_connection: Callable[[], redis.Connection]) -> None:
        self._create_connection = create_connection
        self._reset_state()

    def _reset_state(self) -> None:
        self.reporter: Reporter | None = None
        self._lock = threading.Lock()
        self._connections: set[ProbeConnection] = set()
        self._idle_connections: list[ProbeConnection] = []
        self._opener: threading.Thread | None = None
        self._next_open_time = 0.0
        self._process_id = os.getpid()

    def acquire_connection(self) -> tuple[ProbeConnection, Reporter] | None:
        """Return an idle connection, or start to open one for a later call and return None."""
        if self._process_id != os.getpid():
            # After a fork, the parent still uses the sockets.
            self._reset_state()
        with self._lock:
            if self._idle_connections and self.reporter:
                return self._idle_connections.pop(), self.reporter
            has_capacity = len(self._connections) < _MAX_CONNECTION_COUNT
            if has_capacity and self._opener is None and time.monotonic() >= self._next_open_time:
                self._opener = threading.Thread(target=self._open_connection, name="relaymem-connect", daemon=True)
                try:
                    self._opener.start()
                except RuntimeError:
                    # Python refuses new threads in an atexit handler. Recalls then take the barrier.
                    self._opener = None
        return None

    def release_connection(self, connection: ProbeConnection) -> None:
        with self._lock:
            if connection in self._connections:
                self._idle_connections.append(connection)
                return
        connection.close()

    def record_report(self, report: Report, latency_s: float) -> None:
        """Threads call this without the lock, because a lost update only changes which nodes are probed."""
        previous = self.reporter
        self.reporter = Reporter(report, min(latency_s, previous.round_trip_s if previous else math.inf))

    def close_connections(self, reconnect_delay_s: float = _RECONNECT_DELAY_S) -> None:
        """Close the idle connections now, and the others when they are released."""
        with self._lock:
            idle_connections, self._idle_connections = self._idle_connections, []
            self._connections.clear()
            self.reporter = None
            self._opener = None
            self._next_open_time = time.monotonic() + reconnect_delay_s
        for connection in idle_connections:
            connection.close()

    def _open_connection(self) -> None:
        transport = self._create_connection()
        connection = ProbeConnection(transport)
        try:
            transport.send_command("CLIENT", "UNORDERED", "ON")
            transport.read_response()
            start_time = time.monotonic()
            connection.send_command(["MEM.PROBE"])
            reply = connection.read_reply()
        except redis.RedisError as error:
            reply = error
        if isinstance(reply, bytes):
            with self._lock:
                if self._opener is threading.current_thread():
                    self._opener = None
                    self._connections.add(connection)
                    self.record_report(Report.decode(reply), time.monotonic() - start_time)
        else:
            is_transient = isinstance(
                reply, redis.ConnectionError | redis.TimeoutError | redis.exceptions.ClusterDownError
            )
            self.close_connections(_RECONNECT_DELAY_S if is_transient else _UNSUPPORTED_DELAY_S)
        self.release_connection(connection)
