"""An asyncio connection that carries concurrent attempts, after `CLIENT UNORDERED ON`."""

import asyncio
import time
from collections import deque
from dataclasses import dataclass
from typing import Any, cast

from ._errors import ErrorCode
from ._node import (
    FORWARD_OFF_COMMAND,
    FORWARD_ON_COMMAND,
    HEALTH_CHECK_COMMAND,
    HEALTH_CHECKS_PER_TIMEOUT,
    MAX_ATTEMPT_TIMEOUT_S,
    SET_NAME_COMMAND,
    AttemptError,
    AttemptTimeoutError,
    DisconnectedError,
    Node,
    RefusalError,
    is_healthy_reply,
)
from ._resp import ErrorReply, create_reader, pack_command
from ._retries import Call
from ._transport import STALL_TIMEOUT_S, enable_reset_on_close, limit_unsent_bytes

_MAX_UNANSWERED_COUNT = 1024
"""Further attempts wait in the client, where the node's own timeout does not run yet."""

_MAX_REQUEST_BYTES = 4 << 20
_MAX_ARGUMENT_COUNT = 8192
"""A node closes the connection after a larger command, which would fail the other attempts on it."""

_FLUSH_BYTES = 32 << 10
"""The node starts on the first commands of a burst while the client encodes the others."""

_TICK_S = 0.05
"""Silence is counted in ticks, so that an application that blocks the event loop causes no timeout."""


@dataclass(slots=True)
class AttemptGroup:
    """Attempts, on any connections, that one coroutine awaits."""

    future: asyncio.Future[None]
    remaining_count: int
    deadline: float

    def record_outcome(self, call: Call, outcome: Any) -> None:
        call.outcome = outcome
        self.remaining_count -= 1
        if not self.remaining_count and not self.future.done():
            self.future.set_result(None)


class SharedConnection(asyncio.Protocol):
    """Connects in the background, and queues attempts until the node has been admitted."""

    def __init__(self, loop: asyncio.AbstractEventLoop, node: Node) -> None:
        self.is_retired = False
        self._loop = loop
        self._node = node
        self._transport: asyncio.Transport | None = None
        self._reader = create_reader()
        self._handshake_replies: list[Any] | None = []
        self._handshake_length = 0
        self._queued: deque[tuple[Call, AttemptGroup]] = deque()
        self._unanswered: dict[int, tuple[Call, AttemptGroup]] = {}
        self._next_sequence = 0
        self._forwards_writes = False
        self._health_check_sequence: int | None = None
        self._output = bytearray()
        self._is_writing_paused = False
        self._written_bytes = self._sent_bytes = 0
        # The time without a transferred byte, and without any but those of health checks.
        self._silent_s = self._stalled_s = 0.0
        self._watchdog: asyncio.TimerHandle | None = None
        self._task = loop.create_task(self._hold_connection())

    def submit_attempt(self, call: Call, group: AttemptGroup) -> None:
        if self._watchdog is None:
            self._silent_s = self._stalled_s = 0.0
            self._watchdog = self._loop.call_later(_TICK_S, self._check_timeouts)
        self._queued.append((call, group))
        self._send_queued_attempts()

    def retire(self) -> None:
        """Accept no further attempt, and close after the last one."""
        self.is_retired = True
        if not self._queued and not self._unanswered:
            self._close("the connection was closed")

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        limit_unsent_bytes(transport.get_extra_info("socket"))
        token = self._node.credentials.read_token()
        commands: list[Any] = [("AUTH", token)] if token else []
        commands += [SET_NAME_COMMAND, ("CLUSTER", "INFO"), ("CLIENT", "UNORDERED", "ON")]
        self._handshake_length = len(commands)
        self._silent_s = self._stalled_s = 0.0
        self._transport.write(b"".join(map(pack_command, commands)))

    def connection_lost(self, error: Exception | None) -> None:
        self._close(str(error or "the node closed the connection"))

    def pause_writing(self) -> None:
        self._is_writing_paused = True

    def resume_writing(self) -> None:
        self._is_writing_paused = False
        self._loop.call_soon(self._send_queued_attempts)

    def data_received(self, data: bytes) -> None:
        self._reader.feed(data)
        is_progress = True
        try:
            while (reply := self._reader.gets()) is not False:
                if self._handshake_replies is not None:
                    self._accept_handshake_reply(self._handshake_replies, reply)
                elif isinstance(reply, ErrorReply):
                    raise ValueError(reply)
                elif reply[0] == self._health_check_sequence:
                    self._health_check_sequence, is_progress = None, False
                    if is_healthy_reply(reply[1]):
                        self._silent_s = 0.0
                else:
                    self._accept_reply(*reply)
        except (ValueError, TypeError) as error:
            self._close(f"unexpected reply: {error}")
        if is_progress:
            self._silent_s = self._stalled_s = 0.0
        self._send_queued_attempts()
        if self.is_retired:
            self.retire()

    async def _hold_connection(self) -> None:
        """The task lasts as long as the connection, so that the end of `asyncio.run` closes it."""
        address, tls_context = self._node.address, self._node.credentials.tls_context
        reason = "the event loop has stopped"
        try:
            server_name = address.server_name if tls_context else None
            await self._loop.create_connection(lambda: self, *address, ssl=tls_context, server_hostname=server_name)
            await self._loop.create_future()
        except OSError as error:
            reason = str(error)
        finally:
            self._close(reason)

    def _accept_handshake_reply(self, replies: list[Any], reply: Any) -> None:
        replies.append(reply)
        if isinstance(reply, ErrorReply):
            self._fail_queued_attempts(self._node.parse_error(str(reply)))
            self._close("the handshake was refused")
        elif len(replies) == self._handshake_length:
            if not self._node.admit_node(replies[-2].decode()):
                self._close("the node belongs to another cluster")
            self._handshake_replies = None

    def _accept_reply(self, sequence: int, reply: Any) -> None:
        if isinstance(reply, ErrorReply):
            reply = self._node.parse_error(str(reply))
            # A new connection presents the current token.
            self.is_retired |= isinstance(reply, RefusalError) and reply.code is ErrorCode.UNAUTHENTICATED
        self._silent_s = self._stalled_s = 0.0
        if attempt := self._unanswered.pop(sequence, None):
            attempt[1].record_outcome(attempt[0], reply)

    def _send_queued_attempts(self) -> None:
        queued, unanswered = self._queued, self._unanswered
        while (
            queued
            and len(unanswered) < _MAX_UNANSWERED_COUNT
            and self._handshake_replies is None
            and not self._is_writing_paused
        ):
            call, group = attempt = queued.popleft()
            if not group.future.cancelled():
                if call.is_forwarded is not self._forwards_writes and call.is_write:
                    self._forwards_writes = call.is_forwarded
                    self._send_command(pack_command(FORWARD_ON_COMMAND if call.is_forwarded else FORWARD_OFF_COMMAND))
                try:
                    unanswered[self._send_command(_encode_command(call))] = attempt
                except RefusalError as error:
                    group.record_outcome(call, error)

    def _send_command(self, command: bytes) -> int:
        """Return the sequence number of the reply. The commands of one iteration of the event loop share a write."""
        if not self._output:
            self._loop.call_soon(self._flush_output)
        self._output += command
        if len(self._output) >= _FLUSH_BYTES:
            self._flush_output()
        self._next_sequence += 1
        return self._next_sequence - 1

    def _flush_output(self) -> None:
        output, self._output = self._output, bytearray()
        if output and self._transport is not None and not self._transport.is_closing():
            self._written_bytes += len(output)
            self._transport.write(output)

    def _check_timeouts(self) -> None:
        self._watchdog = None
        self._expire_attempts()
        attempts = [*self._unanswered.values(), *self._queued]
        if not attempts:
            if self.is_retired:
                self.retire()
            return
        self._silent_s += _TICK_S
        self._stalled_s += _TICK_S
        timeout_s = max(call.attempt_timeout_s for call, _ in attempts)
        if self._transport is None:
            timeout_s = max(timeout_s, STALL_TIMEOUT_S)
        elif unsent_bytes := self._transport.get_write_buffer_size():
            timeout_s = max(timeout_s, STALL_TIMEOUT_S)
            if self._written_bytes - unsent_bytes > self._sent_bytes and self._handshake_replies is None:
                self._silent_s = self._stalled_s = 0.0
            self._sent_bytes = self._written_bytes - unsent_bytes
        if self._silent_s > timeout_s or self._stalled_s > MAX_ATTEMPT_TIMEOUT_S:
            # Like a closed connection, this fails many attempts at once, which must not exhaust the retry budget.
            message = f"{self._node.address} did not answer in {self._stalled_s:.2f} s"
            self._fail_attempts(AttemptTimeoutError(message))
            if self._transport is not None:
                enable_reset_on_close(self._transport.get_extra_info("socket"))
            self._close(message)
            return
        is_check_due = self._silent_s >= timeout_s / HEALTH_CHECKS_PER_TIMEOUT
        if is_check_due and self._handshake_replies is None and self._health_check_sequence is None:
            self._health_check_sequence = self._send_command(pack_command(tuple(HEALTH_CHECK_COMMAND)))
        self._watchdog = self._loop.call_later(_TICK_S, self._check_timeouts)

    def _expire_attempts(self) -> None:
        now = time.monotonic()
        message = f"{self._node.address} did not answer"
        for sequence, (call, group) in list(self._unanswered.items()):
            if now >= group.deadline:
                del self._unanswered[sequence]
                group.record_outcome(call, AttemptTimeoutError(message, may_commit=True))
        for _ in range(len(self._queued)):
            call, group = attempt = self._queued.popleft()
            if now >= group.deadline:
                group.record_outcome(call, AttemptTimeoutError(message))
            elif not group.future.cancelled():
                self._queued.append(attempt)
        self._send_queued_attempts()

    def _fail_attempts(self, error: AttemptTimeoutError | DisconnectedError) -> None:
        error_after_sending = type(error)(str(error), may_commit=True)
        while self._unanswered:
            call, group = self._unanswered.popitem()[1]
            group.record_outcome(call, error_after_sending)
        self._fail_queued_attempts(error)

    def _fail_queued_attempts(self, error: AttemptError) -> None:
        while self._queued:
            call, group = self._queued.popleft()
            group.record_outcome(call, error)

    def _close(self, reason: str) -> None:
        self.is_retired = True
        self._fail_attempts(DisconnectedError(f"{self._node.address}: {reason}"))
        if self._loop.is_closed():
            return
        self._task.cancel()
        if self._watchdog is not None:
            self._watchdog.cancel()
        if self._transport is not None:
            self._transport.abort()


def _encode_command(call: Call) -> bytes:
    try:
        command = pack_command(tuple(call.arguments))
    except UnicodeEncodeError as error:
        raise RefusalError(ErrorCode.INVALID_ARGUMENT, f"an argument cannot be encoded: {error}") from None
    if len(command) > _MAX_REQUEST_BYTES or len(call.arguments) > _MAX_ARGUMENT_COUNT:
        limits = f"{_MAX_REQUEST_BYTES} bytes and {_MAX_ARGUMENT_COUNT} arguments"
        raise RefusalError(ErrorCode.TOO_LARGE, f"a request must have at most {limits}, got {len(command)} bytes")
    return command
