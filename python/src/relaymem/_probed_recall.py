"""The blocking I/O of one recall with its probes."""

import selectors
import time
from typing import Any

import redis

from ._encoding import Arguments
from ._node import AttemptError, AttemptTimeoutError, Node
from ._probe_pool import ProbeConnection
from ._probes import ProbeRound, Report, Reporter

# Unlike epoll, these need no system calls to set up.
_Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)


class UnconfirmedError(AttemptError):
    """The node answered, but the reports did not confirm its result."""


def execute_probed_recall(
    nodes: list[Node], server: Node, arguments: Arguments, timeout_s: float, *, is_repeat: bool
) -> Any:
    """Return the confirmed reply or raise `AttemptError`. Return None at once if too few `nodes` can be probed."""
    connections: dict[Node, ProbeConnection] = {}
    reporters: dict[Node, Reporter] = {}
    try:
        for node in nodes:
            if acquired := node.probe_pool.acquire_connection():
                connections[node], reporters[node] = acquired
        probe_round = ProbeRound.plan(server, reporters, is_repeat=is_repeat)
        return probe_round and _Exchange(probe_round, connections).execute_recall(arguments, timeout_s)
    except AttemptError:
        raise
    except BaseException:
        # A KeyboardInterrupt may leave a command half sent, or not counted.
        for node in connections:
            node.probe_pool.close_connections()
        raise
    finally:
        for node, connection in connections.items():
            node.probe_pool.release_connection(connection)


class _Exchange:
    """Sends the commands of `probe_round`, and passes their replies to it."""

    def __init__(self, probe_round: ProbeRound[Node], connections: dict[Node, ProbeConnection]) -> None:
        self._round = probe_round
        self._connections = connections
        self._selector = _Selector()
        self._start_time = time.monotonic()

    def execute_recall(self, arguments: Arguments, timeout_s: float) -> Any:
        server = self._round.server
        self._send_command(server, ["MEM.PROBED", "ONCE", *arguments])
        for node in self._round.targets:
            self._send_command(node, ["MEM.PROBE", arguments[1]])
        report_deadline = self._start_time + min(timeout_s, self._round.timeout_s)
        while pending_nodes := self._round.pending_nodes:
            if server in pending_nodes:
                events = self._wait_for_server(timeout_s)
            elif not (events := self._selector.select(report_deadline - time.monotonic())):
                break
            for key, _ in events:
                self._read_reply(key.data)
                if key.data not in pending_nodes:
                    self._selector.unregister(key.fd)
            if (result := self._round.find_confirmed_result()) is not None:
                return result
        self._close_pending_connections()
        raise UnconfirmedError(f"no majority confirmed the result of {server.address}")

    def _wait_for_server(self, timeout_s: float) -> list[tuple[selectors.SelectorKey, int]]:
        try:
            return self._round.server.wait_for_reply(self._selector.select, timeout_s)
        except AttemptTimeoutError:
            self._close_pending_connections()
            raise

    def _close_pending_connections(self) -> None:
        for node in self._round.pending_nodes:
            node.probe_pool.close_connections()

    def _send_command(self, node: Node, arguments: Arguments) -> None:
        connection = self._connections[node]
        try:
            connection.send_command(arguments)
        except (redis.DataError, UnicodeEncodeError) as error:
            raise node.translate_error(error, may_commit=False) from None
        except redis.RedisError as error:
            self._record_failure(node, error)
        else:
            self._selector.register(connection.get_socket().fileno(), selectors.EVENT_READ, node)

    def _read_reply(self, node: Node) -> None:
        try:
            reply = self._connections[node].read_reply()
        except redis.RedisError as error:
            self._record_failure(node, error)
            return
        is_server = node is self._round.server
        if isinstance(reply, redis.RedisError):
            if is_server:
                raise node.translate_error(reply, may_commit=False)
            self._record_failure(node, reply)
        elif reply is not None:
            encoded_report, result = reply if is_server else (reply, None)
            report = Report.decode(encoded_report)
            node.probe_pool.record_report(report, time.monotonic() - self._start_time)
            self._round.record_reply(node, report, result)

    def _record_failure(self, node: Node, error: redis.RedisError) -> None:
        node.probe_pool.close_connections()
        if node is self._round.server:
            raise node.translate_error(error, may_commit=False) from None
        self._round.record_failure(node)
