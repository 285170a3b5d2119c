"""One attempt of a command on one node, over redis-py's connections."""

import re
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any, NamedTuple, Self, TypeVar, cast

import redis

from ._credentials import Credentials
from ._encoding import Arguments
from ._errors import ErrorCode
from ._fork import register_fork_reset
from ._probe_pool import ProbePool
from ._transport import STALL_TIMEOUT_S, BlockingConnection, request_deadline, reset_connection

MAX_ATTEMPT_TIMEOUT_S = 2.4
"""A working node answers within 2 s."""

HEALTH_CHECK_COMMAND: Arguments = ["CLUSTER", "INFO"]
HEALTH_CHECKS_PER_TIMEOUT = 3

SET_NAME_COMMAND = "CLIENT", "SETINFO", "LIB-NAME", "relaymem-python"
"""A fleet refuses to move slots while a client is connected that may be of a release that cannot follow them."""

FORWARD_ON_COMMAND, FORWARD_OFF_COMMAND = ("CLIENT", "FORWARD", "ON"), ("CLIENT", "FORWARD", "OFF")

_MAX_CONNECTION_COUNT = 1024
_BASE_EXCLUSION_S = 0.25
_MAX_EXCLUSION_S = 16.0
_EXCLUSION_GROWTH = 4
_RECOVERY_CHECK_INTERVAL_S = 0.25

ResultT = TypeVar("ResultT")


def is_healthy_reply(reply: object) -> bool:
    """Return whether the sender of the `reply` to `HEALTH_CHECK_COMMAND` can still answer a slow request."""
    return isinstance(reply, bytes) and b"cluster_state:fail" not in reply


class Address(NamedTuple):
    """The RESP port of a node."""

    host: str
    port: int

    @classmethod
    def parse(cls, text: str) -> Self:
        match = re.fullmatch(r"\[?([^\s/,\]]+)]?:(\d{1,5})", text.strip())
        if match is None or not 0 < int(match[2]) < 65536:
            raise ValueError(f"address must be HOST:PORT, got {text!r}")
        try:
            match[1].encode("idna")
        except UnicodeError:
            raise ValueError(f"address must be HOST:PORT with labels of 1 to 63 bytes, got {text!r}") from None
        return cls(match[1], int(match[2]))

    @property
    def server_name(self) -> str:
        """The name in a certificate, which lacks the final dot of an absolute host name."""
        return self.host.removesuffix(".")

    def __str__(self) -> str:
        return f"{self.host}:{self.port}"


class AttemptError(Exception):
    """An attempt without a result. `may_commit` is true unless the node is known not to have executed it.

    Redirects and failed connections use no retry budget, so that a leader failure causes no errors.
    """

    def __init__(self, message: str, *, may_commit: bool = False, uses_budget: bool = False) -> None:
        super().__init__(message)
        self.may_commit = may_commit
        self.uses_budget = uses_budget


class DisconnectedError(AttemptError):
    """The connection could not be opened, or failed."""


class AttemptTimeoutError(AttemptError):
    """The reply did not begin within the attempt's timeout."""


class RedirectError(AttemptError):
    """The node answered `MOVED`."""

    def __init__(self, target: Address) -> None:
        super().__init__(f"redirected to {target}")
        self.target = target


class RefusalError(AttemptError):
    """The node answered with an error code."""

    def __init__(self, code: ErrorCode, message: str, *, retryable: bool = False) -> None:
        super().__init__(message, may_commit=code is ErrorCode.OUTCOME_UNKNOWN, uses_budget=True)
        self.code = code
        self.retryable = retryable
        hint = re.search(r"retry_after_ms=(\d+)$", message)
        self.retry_after_s = int(hint[1]) / 1000 if hint else 0.0


class Node:
    """The connections to a node, and the time for which it is avoided after a failure.

    Threads update that time without a lock, because a lost update only changes which node is tried first.
    """

    def __init__(self, address: Address, credentials: Credentials, admit_node: Callable[[str], bool]) -> None:
        """`admit_node` decides from the reply to `CLUSTER INFO` whether a new connection may be used."""
        self.address = address
        self.credentials = credentials
        self.admit_node = admit_node
        self._create_pool = partial(
            redis.ConnectionPool,
            connection_class=BlockingConnection,
            tls_context=credentials.tls_context,
            server_name=address.server_name,
            credential_provider=_TokenProvider(credentials) if credentials.has_token else None,
            redis_connect_func=partial(_perform_handshake, admit_node),
            host=address.host,
            port=address.port,
            protocol=2,
            socket_timeout=STALL_TIMEOUT_S,
            socket_connect_timeout=STALL_TIMEOUT_S,
            max_connections=_MAX_CONNECTION_COUNT,
        )
        self.reset_after_fork()
        self._failure_time = 0.0
        self._exclusion_s = 0.0
        self._healthy_time = 0.0
        self._next_recovery_check_time = 0.0
        register_fork_reset(self)

    def reset_after_fork(self) -> None:
        self.active_calls: set[object] = set()
        self._health_check_lock = threading.Lock()
        self._pool = pool = self._create_pool()
        self.probe_pool = ProbePool(partial(pool.connection_class, **pool.connection_kwargs))

    def replace_connections(self) -> None:
        """Make later attempts use new connections, without disturbing those in progress."""
        old_pool, self._pool = self._pool, self._create_pool()
        old_pool.disconnect(inuse_connections=False)
        self.probe_pool.close_connections()

    def execute_command(self, arguments: Arguments, timeout_s: float, *, is_forwarded: bool = False) -> Any:
        """Return the reply, or raise `AttemptError`. With `is_forwarded`, a follower passes a write to its leader."""
        pool = self._pool
        try:
            connection = cast(BlockingConnection, pool.get_connection())
        except redis.RedisError as error:
            raise self.translate_error(error, may_commit=False) from None
        try:
            if is_forwarded is not connection.forwards_writes:
                command = FORWARD_ON_COMMAND if is_forwarded else FORWARD_OFF_COMMAND
                # A node of release 1da26b19 refuses it, and then redirects the write.
                with suppress(redis.ResponseError):
                    self._exchange_messages(connection, [*command], timeout_s)
                    connection.forwards_writes = is_forwarded
            return self._exchange_messages(connection, arguments, timeout_s)
        except (redis.RedisError, UnicodeEncodeError) as error:
            raise self.translate_error(error, may_commit=True) from None
        finally:
            pool.release(connection)
            if pool is not self._pool:
                pool.disconnect(inuse_connections=False)

    def wait_for_reply(self, poll: Callable[[float], ResultT], timeout_s: float) -> ResultT:
        """Return the first true result of `poll`, which waits up to the given time, or raise `AttemptTimeoutError`.

        `timeout_s` restarts whenever the node passes a health check, so a slow request is not executed twice.
        """
        start_time = now = time.monotonic()
        deadline = min(start_time + max(timeout_s, MAX_ATTEMPT_TIMEOUT_S), request_deadline.get())
        end_time = min(start_time + timeout_s, deadline)
        while not (result := poll(max(0.001, min(end_time - now, timeout_s / HEALTH_CHECKS_PER_TIMEOUT)))):
            now = time.monotonic()
            end_time = min(max(start_time, self._healthy_time) + timeout_s, deadline)
            if now >= end_time:
                message = f"{self.address} did not answer in {now - start_time:.3f} s"
                raise AttemptTimeoutError(message, may_commit=True, uses_budget=True)
            self._start_health_check(timeout_s)
        return result

    def is_excluded(self, *, is_write: bool) -> bool:
        """Writes return to a node sooner than recalls, because only the leader can serve them."""
        exclusion_s = min(self._exclusion_s, _BASE_EXCLUSION_S) if is_write else self._exclusion_s
        return time.monotonic() < self._failure_time + exclusion_s

    def has_failed(self) -> bool:
        """Return whether the last attempt on this node failed."""
        return self._exclusion_s > 0

    def record_failure(self) -> None:
        # Attempts that fail together count once.
        if not self.is_excluded(is_write=False):
            self._exclusion_s = min(max(_EXCLUSION_GROWTH * self._exclusion_s, _BASE_EXCLUSION_S), _MAX_EXCLUSION_S)
        self._failure_time = time.monotonic()

    def record_success(self) -> None:
        self._exclusion_s = 0.0

    def close(self) -> None:
        """Close the idle connections now, and the others when their attempts end."""
        self.replace_connections()

    def start_recovery_check(self) -> None:
        """End the node's exclusion, in the background, if it answers again."""
        if (now := time.monotonic()) >= self._next_recovery_check_time:
            self._next_recovery_check_time = now + _RECOVERY_CHECK_INTERVAL_S
            self._start_health_check(STALL_TIMEOUT_S, self.record_success)

    def _start_health_check(self, timeout_s: float, on_healthy: Callable[[], None] = lambda: None) -> None:
        def check_health() -> None:
            try:
                with suppress(AttemptError):
                    if is_healthy_reply(self.execute_command(HEALTH_CHECK_COMMAND, timeout_s)):
                        self._healthy_time = time.monotonic()
                        on_healthy()
            finally:
                lock.release()

        lock = self._health_check_lock
        if lock.acquire(blocking=False):
            try:
                threading.Thread(target=check_health, name="relaymem-health", daemon=True).start()
            except RuntimeError:
                # Python refuses new threads in an atexit handler.
                lock.release()

    def _exchange_messages(self, connection: redis.Connection, arguments: Arguments, timeout_s: float) -> Any:
        try:
            start_time = time.monotonic()
            connection.send_command(*arguments)
            # On a slow link, the end of a large command is still in transit.
            self.wait_for_reply(connection.can_read, timeout_s + time.monotonic() - start_time)
            return connection.read_response()
        except redis.ResponseError:
            raise
        except BaseException:
            # Also on KeyboardInterrupt: the next command on this connection would receive the late reply.
            reset_connection(connection)
            raise

    def translate_error(self, error: redis.RedisError | UnicodeEncodeError, *, may_commit: bool) -> AttemptError:
        if isinstance(error, redis.DataError | UnicodeEncodeError):
            return RefusalError(ErrorCode.INVALID_ARGUMENT, f"an argument cannot be encoded: {error}")
        if not isinstance(error, redis.ResponseError):
            return DisconnectedError(f"{self.address}: {error}", may_commit=may_commit)
        # redis-py has replaced the first word of the reply by the exception's type.
        if isinstance(error, redis.exceptions.MovedError):
            return self.parse_error(f"MOVED {error}")
        is_retryable = isinstance(error, redis.exceptions.ClusterDownError)
        return self.parse_error(f"{'CLUSTERDOWN' if is_retryable else 'ERR'} {error}")

    def parse_error(self, reply: str) -> AttemptError:
        kind, code, remainder = [*reply.split(" ", 2), "", ""][:3]
        if kind == "MOVED":
            return RedirectError(Address.parse(remainder))
        if code not in ErrorCode.__members__:
            return RefusalError(ErrorCode.INVALID_ARGUMENT, f"{self.address} answered: {reply.removeprefix('ERR ')}")
        return RefusalError(ErrorCode(code), remainder, retryable=kind == "CLUSTERDOWN")


class _TokenProvider(redis.CredentialProvider):
    def __init__(self, credentials: Credentials) -> None:
        self._credentials = credentials

    def get_credentials(self) -> tuple[str]:
        return (self._credentials.read_token() or "",)


def _perform_handshake(admit_node: Callable[[str], bool], connection: redis.Connection) -> None:
    is_admitted = cast(BlockingConnection, connection).forwards_writes = False
    try:
        connection.on_connect()
        connection.send_packed_command(connection.pack_commands([SET_NAME_COMMAND, HEALTH_CHECK_COMMAND]))
        connection.read_response()
        is_admitted = admit_node(connection.read_response().decode())
    finally:
        # Also on KeyboardInterrupt: the pool would reuse the unchecked connection.
        if not is_admitted:
            connection.disconnect()
    if not is_admitted:
        raise redis.ConnectionError("the node belongs to another cluster")
