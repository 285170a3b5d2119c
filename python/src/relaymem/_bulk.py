"""Writes any number of changes as pipelined single writes."""

import math
import time
from collections import deque
from collections.abc import Iterable, Iterator
from itertools import islice

from ._changes import Change
from ._encoding import convert_arguments, encode_change
from ._errors import RequestError
from ._plans import MAX_STEP_SIZE, Plan, PrefetchingStep, Request
from ._request_ids import generate_request_id
from ._results import WriteResult

_MAX_COLLECTION_TIME_S = 1.0
"""The request ids of a slow iterable would otherwise grow too old for the cluster."""

_ID_SUFFIXES = [f"{index:03x}" for index in range(MAX_STEP_SIZE)]
"""The request ids of a step are one UUIDv7 with a counter in its last three digits, which leaves 62 random bits."""


class BulkWriteError(RequestError):
    """The first failure of `write_many`.

    `results` has the `WriteResult` or the `RequestError` of each of the first changes. The others were not sent.
    """

    results: list[WriteResult | RequestError]


def write_many(changes: Iterable[tuple[str, Change]]) -> Plan[list[WriteResult]]:
    """Pipeline any number of pairs of a namespace and a change. Return their results, or raise `BulkWriteError`.

    Unlike in `write_batch`, each change applies by itself. Changes of one memory apply in the given order.
    """
    results: list[WriteResult] = []
    steps = _split_changes(changes)
    next_steps = deque(islice(steps, 1))

    def prefetch_step() -> None:
        if not next_steps:
            next_steps.extend(islice(steps, 1))

    while next_steps:
        step = next_steps.popleft()
        replies = [step] if isinstance(step, RequestError) else (yield PrefetchingStep(step, prefetch_step))
        outcomes = [reply if isinstance(reply, RequestError) else WriteResult(*reply) for reply in replies]
        for outcome in outcomes:
            if isinstance(outcome, RequestError):
                index = len(results) + outcomes.index(outcome)
                error = BulkWriteError(outcome.code, f"changes[{index}]: {outcome.message}", outcome.request_id)
                error.results = [*results, *outcomes]
                raise error
        results += outcomes  # type: ignore[arg-type]
        prefetch_step()
    return results


def _split_changes(changes: Iterable[tuple[str, Change]]) -> Iterator[list[Request] | RequestError]:
    """The requests of a step are concurrent, so a step changes each memory once. An encoding error is the last item."""
    requests: dict[tuple[str, str], Request] = {}
    end_time, id_prefix = math.inf, ""
    for namespace, change in changes:
        key = str(namespace), str(change.id)
        if key in requests or len(requests) == MAX_STEP_SIZE or time.monotonic() > end_time:
            yield list(requests.values())
            requests = {}
        if not requests:
            end_time = time.monotonic() + _MAX_COLLECTION_TIME_S
            id_prefix = generate_request_id()[:-3]
        request_id = id_prefix + _ID_SUFFIXES[len(requests)]
        try:
            requests[key] = Request(convert_arguments(encode_change(namespace, request_id, change)), request_id)
        except RequestError as error:
            yield from (list(requests.values()), error)
            return
    yield list(requests.values())
