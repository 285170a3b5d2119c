"""Runs plans, on the calling thread or on its event loop."""

import asyncio
import threading
import time
from collections.abc import Callable
from typing import Any

from ._background_loop import BackgroundLoop
from ._fork import register_fork_reset
from ._multiplexer import Multiplexer
from ._node import AttemptError
from ._plans import Plan, PrefetchingStep, Request, T
from ._probed_recall import execute_probed_recall
from ._retries import Call, RetryLoop
from ._routing import Topology
from ._shared_connection import AttemptGroup
from ._transport import request_deadline


class Executor:
    """Owns a client's connections. A blocking call has its own; pipelines and coroutines share one for each node."""

    def __init__(self, create_topology: Callable[[], Topology], timeout_s: float, *, uses_probes: bool) -> None:
        self._create_topology = create_topology
        self._timeout_s = timeout_s
        self._uses_probes = uses_probes
        self._topology: Topology | None = None
        self.reset_after_fork()
        register_fork_reset(self)

    def reset_after_fork(self) -> None:
        self._discovery_lock = threading.Lock()
        self._discoveries: dict[asyncio.AbstractEventLoop, asyncio.Future[Topology]] = {}
        self._background_loop = BackgroundLoop()
        self._multiplexers: dict[asyncio.AbstractEventLoop, Multiplexer] = {}

    def discover_topology(self) -> Topology:
        if self._topology is None:
            with self._discovery_lock:
                self._topology = self._topology or self._create_topology()
        return self._topology

    async def discover_topology_async(self) -> Topology:
        if self._topology is not None:
            return self._topology
        # Concurrent first requests share one attempt, so that each fails after one timeout.
        loop = asyncio.get_running_loop()
        if loop not in self._discoveries:
            self._discoveries[loop] = loop.run_in_executor(None, self.discover_topology)
            self._discoveries[loop].add_done_callback(lambda _: self._discoveries.pop(loop))
        return await asyncio.shield(self._discoveries[loop])

    def run_plan(self, plan: Plan[T]) -> T:
        topology = self.discover_topology()
        replies: Any = None
        while True:
            try:
                requests = plan.send(replies)
            except StopIteration as stop:
                return stop.value  # type: ignore[no-any-return]
            replies = self._execute_requests(requests, topology)

    async def run_plan_async(self, plan: Plan[T]) -> T:
        topology = self._topology or await self.discover_topology_async()
        replies: Any = None
        while True:
            try:
                requests = plan.send(replies)
            except StopIteration as stop:
                return stop.value  # type: ignore[no-any-return]
            if len(requests) != 1 or isinstance(requests, PrefetchingStep):
                replies = await self._execute_requests_async(requests, topology, getattr(requests, "prefetch", None))
                continue
            # Most single requests succeed at once, and need no `RetryLoop`. See journal/python-asyncio.md.
            call = Call(requests[0], topology, uses_probes=False)
            call.select_node()
            deadline = time.monotonic() + self._timeout_s
            try:
                await self._get_multiplexer(topology).submit_attempts([call], deadline).future
            finally:
                call.node.active_calls.discard(call)
            if isinstance(call.outcome, AttemptError):
                await self._retry_call(call, topology, deadline)
            else:
                call.record_success()
            replies = [call.outcome]

    def close(self) -> None:
        multiplexers, self._multiplexers = self._multiplexers, {}
        for multiplexer in list(multiplexers.values()):
            multiplexer.close()
        self._background_loop = BackgroundLoop()
        if self._topology is not None:
            self._topology.close()

    def _execute_requests(self, requests: list[Request], topology: Topology) -> list[Any]:
        # This reference keeps the loop running if another thread closes the client.
        background_loop = self._background_loop
        if len(requests) > 1 and background_loop.start_thread():
            return background_loop.run_coroutine(self._execute_requests_async(requests, topology))
        return [self._execute_request(request, topology) for request in requests]

    def _execute_request(self, request: Request, topology: Topology) -> Any:
        retries = RetryLoop([Call(request, topology, uses_probes=self._uses_probes)], self._timeout_s)
        context_token = request_deadline.set(retries.deadline)
        try:
            while calls := retries.start_round():
                _execute_attempt(calls[0])
                if backoff_s := retries.finish_round():
                    time.sleep(backoff_s)
        finally:
            request_deadline.reset(context_token)
            retries.release_nodes()
        return retries.list_results()[0]

    async def _execute_requests_async(
        self, requests: list[Request], topology: Topology, prefetch: Callable[[], None] | None = None
    ) -> list[Any]:
        retries = RetryLoop([Call(request, topology, uses_probes=False) for request in requests], self._timeout_s)
        await self._run_rounds(retries, topology, prefetch)
        return retries.list_results()

    async def _retry_call(self, call: Call, topology: Topology, deadline: float) -> None:
        retries = RetryLoop([call], self._timeout_s)
        retries.deadline = deadline
        if backoff_s := retries.finish_round():
            await asyncio.sleep(backoff_s)
        await self._run_rounds(retries, topology, prefetch=None)

    async def _run_rounds(self, retries: RetryLoop, topology: Topology, prefetch: Callable[[], None] | None) -> None:
        try:
            while calls := retries.start_round():
                group = self._get_multiplexer(topology).submit_attempts(calls, retries.deadline)
                if prefetch is not None:
                    await _prefetch_during_attempts(prefetch, group)
                    retries.deadline, prefetch = group.deadline, None
                await group.future
                if backoff_s := retries.finish_round():
                    await asyncio.sleep(backoff_s)
        finally:
            retries.release_nodes()

    def _get_multiplexer(self, topology: Topology) -> Multiplexer:
        loop = asyncio.get_running_loop()
        if multiplexer := self._multiplexers.get(loop):
            return multiplexer
        for old_loop in list(self._multiplexers):
            if old_loop.is_closed():
                self._multiplexers.pop(old_loop, None)
        multiplexer = self._multiplexers[loop] = Multiplexer(loop, topology)
        return multiplexer


async def _prefetch_during_attempts(prefetch: Callable[[], None], group: AttemptGroup) -> None:
    """`prefetch` runs the application's code, whose time does not count towards the deadline."""
    try:
        # The connections send their last commands in the next iteration of the event loop.
        await asyncio.sleep(0)
    except asyncio.CancelledError:
        group.future.cancel()
        raise
    start_time = time.monotonic()
    try:
        prefetch()
    except Exception:
        # A later write of the application must not overtake these attempts.
        await group.future
        raise
    group.deadline += time.monotonic() - start_time


def _execute_attempt(call: Call) -> None:
    try:
        reply = None
        if call.uses_probes:
            reply = execute_probed_recall(
                call.cluster.nodes, call.node, call.arguments, call.attempt_timeout_s, is_repeat=call.is_repeat
            )
        if reply is None:
            reply = call.node.execute_command(call.arguments, call.attempt_timeout_s, is_forwarded=call.is_forwarded)
        call.outcome = reply
    except AttemptError as error:
        call.outcome = error
