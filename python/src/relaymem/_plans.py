"""Operations without I/O, which the blocking and the asyncio executor both run.

A plan is a generator. It yields a list of requests, which the executor pipelines, and receives a list with the reply
or the `RequestError` of each.
"""

from collections.abc import Callable, Generator, Iterable
from dataclasses import dataclass
from itertools import islice
from typing import Any, TypeAlias, TypeVar

from ._cluster import Cluster
from ._encoding import Arguments
from ._errors import RequestError
from ._node import Node

MAX_STEP_SIZE = 1000
"""Bounds the requests that a plan holds in memory at once."""

T = TypeVar("T")


@dataclass(slots=True)
class Request:
    """A command for `cluster`, by default the owner of the namespace in `arguments[1]`.

    `request_id` is None for a recall. With `node`, the command is attempted once, on that node of `cluster`.
    """

    arguments: Arguments
    request_id: str | None = None
    allows_probes: bool = False
    cluster: Cluster | None = None
    node: Node | None = None


class PrefetchingStep(list[Request]):
    """A step during which the asyncio executor calls `prefetch`, so that the client and the nodes work at once."""

    def __init__(self, requests: list[Request], prefetch: Callable[[], None]) -> None:
        super().__init__(requests)
        self.prefetch = prefetch


Plan: TypeAlias = Generator[list[Request], list[Any], T]


def send_request(request: Request) -> Plan[Any]:
    """Return the reply, or raise `RequestError`."""
    [reply] = yield [request]
    if isinstance(reply, RequestError):
        raise reply
    return reply


def send_requests(requests: Iterable[Request], decode_reply: Callable[[Any], T]) -> Plan[list[T]]:
    """Return the decoded replies in order, or raise the first `RequestError`."""
    results = []
    iterator = iter(requests)
    while step := list(islice(iterator, MAX_STEP_SIZE)):
        for reply in (yield step):
            if isinstance(reply, RequestError):
                raise reply
            results.append(decode_reply(reply))
    return results


def gather_plans(plans: Iterable[Plan[T]]) -> Plan[list[T]]:
    """Run `plans` concurrently and return their results in order. The first exception ends all of them."""
    results: list[T] = []
    iterator = iter(plans)
    while group := list(islice(iterator, MAX_STEP_SIZE)):
        results += (yield from _gather_group(group)) if len(group) > 1 else [(yield from group[0])]
    return results


def _gather_group(plans: list[Plan[T]]) -> Plan[list[T]]:
    results: list[Any] = [None] * len(plans)
    replies_by_index: dict[int, Any] = dict.fromkeys(range(len(plans)))
    while True:
        steps = {}
        for index, replies in replies_by_index.items():
            try:
                steps[index] = plans[index].send(replies)
            except StopIteration as stop:
                results[index] = stop.value
        if not steps:
            return results
        merged_replies = iter((yield [request for step in steps.values() for request in step]))
        replies_by_index = {index: list(islice(merged_replies, len(step))) for index, step in steps.items()}
