"""Decides, without I/O, where and when requests are attempted, until each has a result or a final error."""

import random
import time
from itertools import islice
from typing import Any

from redis.crc import key_slot

from ._encoding import convert_arguments
from ._errors import ErrorCode, RequestError
from ._node import (
    MAX_ATTEMPT_TIMEOUT_S,
    AttemptError,
    AttemptTimeoutError,
    DisconnectedError,
    Node,
    RedirectError,
    RefusalError,
)
from ._plans import Request
from ._probed_recall import UnconfirmedError
from ._routing import Topology

_IMMEDIATE_RETRY_COUNT = 3
_BASE_BACKOFF_S = 0.001
_MAX_BACKOFF_EXPONENT = 8

_FIRST_ATTEMPT_TIMEOUT_S = 0.3
"""An attempt is abandoned if its node neither answers it nor passes a health check for this long."""

_STORED_RESULTS = {ErrorCode.NOT_FOUND, ErrorCode.VERSION_MISMATCH, ErrorCode.REQUEST_ID_CONFLICT}
"""These follow from the stored result of a request id, so no other attempt can have a different outcome."""


class Call:
    """One request and the state of its retries. An executor attempts it on `node`, and sets `outcome`."""

    node: Node

    outcome: Any = None
    """The reply, the `AttemptError` of the last attempt, or the final `RequestError`."""

    is_repeat = False
    is_forwarded = False
    _retry_count = 0
    _may_commit = False
    _last_refusal_code: ErrorCode | None = None
    _reauthenticated_nodes: frozenset[Node] = frozenset()

    def __init__(self, request: Request, topology: Topology, *, uses_probes: bool) -> None:
        self.arguments = convert_arguments(request.arguments)
        self.uses_probes = uses_probes and request.allows_probes
        self.attempt_timeout_s = min(_FIRST_ATTEMPT_TIMEOUT_S, MAX_ATTEMPT_TIMEOUT_S)
        self._request_id = request.request_id
        self.is_write = request.request_id is not None
        self._topology = topology
        self._request = request
        self._slot = key_slot(str(self.arguments[1]).encode(errors="replace")) if len(self.arguments) > 1 else 0
        self.cluster = request.cluster or topology.get_cluster(self._slot)
        self.cluster.budget.record_request()
        topology.refresher.start_thread()

    def select_node(self) -> None:
        """An unconfirmed recall is repeated once on the leader, and then through a barrier."""
        leader = None
        if isinstance(self.outcome, UnconfirmedError):
            leader = None if self.is_repeat else self.cluster.find_reporting_leader()
            self.is_repeat = True
            self.uses_probes = leader is not None
        previous = None
        if self._retry_count:
            previous = self.node
            self.cluster = self._request.cluster or self._topology.get_cluster(self._slot)
        cluster = self.cluster
        self.node = self._request.node or leader or cluster.select_node(self._slot, previous, is_write=self.is_write)
        self.is_forwarded = self.is_write and self.node is not cluster.leader and cluster.forwards_writes()
        self.node.active_calls.add(self)
        # The barrier of a node in the client's zone takes about as long as probes, and fewer packets.
        if self.uses_probes and self.node in self.cluster.local_nodes:
            self.uses_probes = False

    def record_success(self) -> None:
        self.node.record_success()
        if self.is_write and not self.is_forwarded and self.cluster.leader is not self.node:
            self.cluster.replace_leader(self.node)

    def record_failure(self, error: AttemptError) -> bool:
        """Return whether the request may be retried. Otherwise `outcome` is its final error."""
        node = self.node
        self._retry_count += 1
        self._may_commit |= error.may_commit
        match error:
            case RedirectError():
                self._topology.record_redirect(
                    self._slot, self.cluster, node.address, error.target, is_write=self.is_write
                )
            case RefusalError():
                self._last_refusal_code = error.code
                # Excluding an overloaded node would move a hot namespace's load from node to node.
                if error.retryable and error.code is not ErrorCode.OVERLOADED:
                    self._exclude_node()
                elif error.code is ErrorCode.UNAUTHENTICATED and node.credentials.has_token_file:
                    # The connection may have presented a token that the file no longer holds.
                    node.replace_connections()
                    if node not in self._reauthenticated_nodes:
                        self._reauthenticated_nodes |= {node}
                        return True
                if not error.retryable:
                    self.abort(str(error))
                    return False
            case AttemptTimeoutError():
                self.attempt_timeout_s = min(2 * self.attempt_timeout_s, MAX_ATTEMPT_TIMEOUT_S)
                self._exclude_node()
            case DisconnectedError():
                self._exclude_node()
        # A cluster without slots may have been removed.
        if self._request.node or (self._request.cluster and not self.cluster.slots):
            self.abort(str(error))
            return False
        return True

    def acquire_retry_token(self) -> bool:
        """Return whether the budget allows a retry. Otherwise `outcome` is the final error."""
        if self.outcome.uses_budget and not self.cluster.budget.try_acquire_token():
            self.abort(f"the retry budget is exhausted; last error: {self.outcome}")
            return False
        return True

    def draw_backoff_s(self) -> float:
        retry_after_s = self.outcome.retry_after_s if isinstance(self.outcome, RefusalError) else 0.0
        if not retry_after_s and self._retry_count <= _IMMEDIATE_RETRY_COUNT:
            return 0.0
        range_s = max(retry_after_s, _BASE_BACKOFF_S * 2 ** min(self._retry_count, _MAX_BACKOFF_EXPONENT))
        return retry_after_s + random.uniform(0, range_s)

    def abort(self, message: str) -> None:
        code = self._last_refusal_code or (ErrorCode.NO_LEADER if self.is_write else ErrorCode.NO_QUORUM)
        if self.is_write and self._may_commit and code not in _STORED_RESULTS:
            code, message = ErrorCode.OUTCOME_UNKNOWN, f"the write may have been applied; {message}"
        self.outcome = RequestError(code, message, self._request_id)

    def _exclude_node(self) -> None:
        self.node.record_failure()
        self._topology.refresher.request_refresh()


class RetryLoop:
    """Attempts concurrent requests in rounds.

    A round repeats at most twice as many requests as succeeded in the previous one, and at least one. A pipeline
    therefore adds the load of one request to a cluster that fails. Each success restarts `timeout_s`.
    """

    def __init__(self, calls: list[Call], timeout_s: float) -> None:
        self.deadline = time.monotonic() + timeout_s
        self._timeout_s = timeout_s
        self._calls = self._round = calls
        self._waiting_calls: list[Call] = []
        self._is_retrying = False

    def start_round(self) -> list[Call]:
        """Return the calls to attempt now, or an empty list once all have ended."""
        if self._is_retrying and time.monotonic() >= self.deadline:
            for call in (*self._round, *self._waiting_calls):
                call.abort(f"no result within timeout_s={self._timeout_s}; last error: {call.outcome}")
            self._round = []
        for call in self._round:
            call.select_node()
        return self._round

    def finish_round(self) -> float:
        """Evaluate the `outcome` of each call of the round, and return the time to wait before the next."""
        success_count = 0
        failed_calls = []
        for call in self._round:
            call.node.active_calls.discard(call)
            if not isinstance(call.outcome, AttemptError):
                call.record_success()
                success_count += 1
            elif call.record_failure(call.outcome):
                failed_calls.append(call)
        self._round = []
        self._is_retrying = bool(failed_calls or self._waiting_calls)
        return self._plan_retries(failed_calls + self._waiting_calls, success_count) if self._is_retrying else 0.0

    def release_nodes(self) -> None:
        """End the round of a cancelled or interrupted request."""
        for call in self._round:
            call.node.active_calls.discard(call)

    def list_results(self) -> list[Any]:
        """Return the reply or the `RequestError` of each request."""
        return [call.outcome for call in self._calls]

    def _plan_retries(self, calls: list[Call], success_count: int) -> float:
        if success_count:
            self.deadline = time.monotonic() + self._timeout_s
        remaining_calls = iter(calls)
        self._round = list(islice(filter(Call.acquire_retry_token, remaining_calls), max(1, 2 * success_count)))
        self._waiting_calls = list(remaining_calls)
        backoff_s = max(map(Call.draw_backoff_s, self._round), default=0.0)
        return max(0.0, min(backoff_s, self.deadline - time.monotonic()))
