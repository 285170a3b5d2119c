"""Connections whose socket timeout bounds a stall, while the request's deadline bounds a whole transfer."""

import math
import socket
import ssl
import struct
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from contextvars import ContextVar
from typing import Any, cast

import redis

request_deadline: ContextVar[float] = ContextVar("request_deadline", default=math.inf)
"""The monotonic time at which the calling thread's request ends."""

STALL_TIMEOUT_S = 1.0
"""Bounds each step of connecting, and each stall within a command or a reply."""

_CHUNK_BYTES = 64 << 10

_TCP_NOTSENT_LOWAT = getattr(socket, "TCP_NOTSENT_LOWAT", 25)
"""Some builds of Python for Linux lack the constant."""

_GRACE_PERIOD_S = 0.1
"""A reply that begins just before the deadline is still read."""


def limit_unsent_bytes(connected_socket: socket.socket) -> None:
    """Without this option, which some systems lack, the wait for a reply begins with megabytes still unsent."""
    with suppress(OSError):
        connected_socket.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, _CHUNK_BYTES)


def enable_reset_on_close(connected_socket: socket.socket) -> None:
    """A node cancels the scans of a connection that is reset. It takes an orderly close for a half-close."""
    with suppress(OSError):
        connected_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


class _DeadlineSocket:
    """Delegates to `connected_socket`, and raises `TimeoutError` once `request_deadline` has passed."""

    def __init__(self, connected_socket: socket.socket) -> None:
        self._socket = connected_socket
        limit_unsent_bytes(connected_socket)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._socket, name)

    def sendall(self, data: bytes) -> None:
        view = memoryview(data)
        for offset in range(0, len(view), _CHUNK_BYTES):
            if offset > 0:
                _check_deadline()
            self._socket.sendall(view[offset : offset + _CHUNK_BYTES])

    def recv(self, *arguments: Any) -> bytes:
        _check_deadline()
        return self._socket.recv(*arguments)

    def recv_into(self, *arguments: Any) -> int:
        _check_deadline()
        return self._socket.recv_into(*arguments)


class BlockingConnection(redis.Connection):
    """A connection that obeys `request_deadline`. `redis.SSLConnection` would create a TLS context for each."""

    forwards_writes = False

    def __init__(self, *, tls_context: ssl.SSLContext | None, server_name: str, **options: Any) -> None:
        super().__init__(**options)  # type: ignore[no-untyped-call]
        self._tls_context = tls_context
        self._server_name = server_name

    def _connect(self) -> _DeadlineSocket:
        return _connect_before_deadline(self._open_socket)

    def _open_socket(self) -> socket.socket:
        plain_socket: socket.socket = super()._connect()  # type: ignore[no-untyped-call]
        if self._tls_context is None:
            return plain_socket
        return self._tls_context.wrap_socket(plain_socket, server_hostname=self._server_name)


def get_socket(connection: redis.Connection) -> socket.socket:
    """redis-py has no public way to wait for several connections, or to reset one."""
    return cast(socket.socket, vars(connection)["_sock"])


def reset_connection(connection: redis.Connection) -> None:
    """Close `connection` so that the node stops working on its requests."""
    if connected_socket := get_socket(connection):
        enable_reset_on_close(connected_socket)
        # Without this, `disconnect` would start an orderly close.
        connected_socket.close()
    connection.disconnect()


def _connect_before_deadline(connect: Callable[[], socket.socket]) -> _DeadlineSocket:
    """Call `connect` on another thread, because its name lookup has no timeout and cannot be interrupted."""
    result: Future[socket.socket] = Future()

    def store_result() -> None:
        try:
            result.set_result(connect())
        except Exception as error:
            result.set_exception(error)

    try:
        threading.Thread(target=store_result, name="relaymem-lookup", daemon=True).start()
    except RuntimeError:
        # Python refuses new threads in an atexit handler, where requests must still work.
        store_result()
    remaining_s = request_deadline.get() + _GRACE_PERIOD_S - time.monotonic()
    try:
        return _DeadlineSocket(result.result(remaining_s if remaining_s < math.inf else None))
    except BaseException:
        result.add_done_callback(_close_abandoned_socket)
        raise


def _close_abandoned_socket(result: Future[socket.socket]) -> None:
    if result.exception() is None:
        result.result().close()


def _check_deadline() -> None:
    if time.monotonic() > request_deadline.get() + _GRACE_PERIOD_S:
        raise TimeoutError
