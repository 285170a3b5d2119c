"""Repeats the attempts of a request until it has a result, a final error or no time left."""

import random
import time
from dataclasses import dataclass, field
from typing import Any

from ._encoding import Arguments
from ._errors import ErrorCode, RequestError
from ._node import AttemptError, AttemptTimeoutError, DisconnectedError, Node, RedirectError, RefusalError
from ._probed_recall import UnconfirmedError, execute_probed_recall
from ._routing import Cluster, Topology
from ._transport import request_deadline

_IMMEDIATE_RETRY_COUNT = 3
_BASE_BACKOFF_S = 0.001
_MAX_BACKOFF_EXPONENT = 8
_FIRST_ATTEMPT_TIMEOUT_S = 0.3

_MAX_ATTEMPT_TIMEOUT_S = 2.4
"""A working node answers within 2 s."""

_STORED_RESULTS = {ErrorCode.NOT_FOUND, ErrorCode.VERSION_MISMATCH, ErrorCode.REQUEST_ID_CONFLICT}
"""These follow from the stored result of a request id, so no other attempt can have a different outcome."""


@dataclass(slots=True)
class Call:
    """One request and the state of its retries. `request_id` is None for a recall."""

    arguments: Arguments
    request_id: str | None
    slot: int
    cluster: Cluster
    topology: Topology
    uses_probes: bool
    _is_repeat: bool = False
    _timeout_count: int = 0
    _retry_count: int = 0
    _may_commit: bool = False
    _last_refusal_code: ErrorCode | None = None
    _reauthenticated_nodes: set[Node] = field(default_factory=set)

    @property
    def is_write(self) -> bool:
        return self.request_id is not None

    def execute_attempts(self, timeout_s: float) -> Any:
        """Return the reply, or raise `RequestError`."""
        self.topology.refresher.start_thread()
        self.cluster.budget.record_request()
        deadline = time.monotonic() + timeout_s
        context_token = request_deadline.set(deadline)
        try:
            return self._repeat_attempts(deadline, timeout_s)
        finally:
            request_deadline.reset(context_token)

    def _repeat_attempts(self, deadline: float, timeout_s: float) -> Any:
        remaining_s = timeout_s
        node = self.cluster.select_node(self.slot, None, is_write=self.is_write)
        while True:
            try:
                return self._execute_attempt(node, remaining_s)
            except AttemptError as error:
                self._record_failure(node, error)
                self._require_retry(error)
                time.sleep(max(0.0, min(self._draw_backoff_s(error), deadline - time.monotonic())))
                remaining_s = deadline - time.monotonic()
                if remaining_s <= 0:
                    raise self._create_error(f"no result within timeout_s={timeout_s}; last error: {error}") from None
                node = self._prepare_retry(node, error)

    def _prepare_retry(self, previous: Node, error: AttemptError) -> Node:
        """Return the next node. An unconfirmed recall is repeated once on the leader, and then through a barrier."""
        if isinstance(error, UnconfirmedError):
            leader = None if self._is_repeat else self.cluster.find_reporting_leader()
            self._is_repeat = True
            if leader is not None:
                return leader
            self.uses_probes = False
        return self.cluster.select_node(self.slot, previous, is_write=self.is_write)

    def _execute_attempt(self, node: Node, remaining_s: float) -> Any:
        timeout_s = min(_FIRST_ATTEMPT_TIMEOUT_S * 2**self._timeout_count, _MAX_ATTEMPT_TIMEOUT_S, remaining_s)
        reply = None
        if self.uses_probes:
            reply = execute_probed_recall(
                self.cluster.nodes, node, self.arguments, timeout_s, is_repeat=self._is_repeat
            )
        if reply is None:
            reply = node.execute_command(self.arguments, timeout_s)
        node.record_success()
        if self.is_write:
            self.cluster.leader = node
        return reply

    def _record_failure(self, node: Node, error: AttemptError) -> None:
        self._retry_count += 1
        self._may_commit |= error.may_commit
        match error:
            case RedirectError():
                self.cluster = self.topology.record_redirect(self.slot, self.cluster, error.target)
            case RefusalError():
                self._last_refusal_code = error.code
                # Excluding an overloaded node would move a hot namespace's load from node to node.
                if error.retryable and error.code is not ErrorCode.OVERLOADED:
                    node.record_failure()
                    self.topology.refresher.request_refresh()
                elif error.code is ErrorCode.UNAUTHENTICATED and node.rereads_token:
                    # The connection may have presented a token that the file no longer holds.
                    error.retryable = node not in self._reauthenticated_nodes
                    self._reauthenticated_nodes.add(node)
                    node.replace_connections()
            case AttemptTimeoutError() | DisconnectedError():
                self._timeout_count += isinstance(error, AttemptTimeoutError)
                node.record_failure()
                self.topology.refresher.request_refresh()

    def _require_retry(self, error: AttemptError) -> None:
        """Redirects and closed connections use no budget, so that a leader failure causes no errors."""
        if isinstance(error, RefusalError) and not error.retryable:
            raise self._create_error(str(error)) from None
        if isinstance(error, RefusalError | AttemptTimeoutError) and not self.cluster.budget.try_acquire_token():
            raise self._create_error(f"the retry budget is exhausted; last error: {error}") from None

    def _draw_backoff_s(self, error: AttemptError) -> float:
        retry_after_s = error.retry_after_s if isinstance(error, RefusalError) else 0.0
        if not retry_after_s and self._retry_count <= _IMMEDIATE_RETRY_COUNT:
            return 0.0
        range_s = max(retry_after_s, _BASE_BACKOFF_S * 2 ** min(self._retry_count, _MAX_BACKOFF_EXPONENT))
        return retry_after_s + random.uniform(0, range_s)

    def _create_error(self, message: str) -> RequestError:
        code = self._last_refusal_code or (ErrorCode.NO_LEADER if self.is_write else ErrorCode.NO_QUORUM)
        if self.is_write and self._may_commit and code not in _STORED_RESULTS:
            code, message = ErrorCode.OUTCOME_UNKNOWN, f"the write may have been applied; {message}"
        return RequestError(code, message, self.request_id)
