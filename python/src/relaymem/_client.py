"""The blocking and the asyncio client."""

import asyncio
import inspect
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator
from functools import partial, update_wrapper
from typing import Any, Concatenate, ParamSpec, Self, cast, get_args

from . import _bulk, _operations, _prefixes, _usage
from ._credentials import FilePath, read_credentials
from ._executor import Executor
from ._namespaces import MAX_PAGE_SIZE, NamespaceListing
from ._node import Address
from ._plans import Plan, T
from ._routing import Topology

_MAX_TIMEOUT_S = 300
"""Nodes keep the result of a request id for 10 minutes, so retries must end before then."""

P = ParamSpec("P")


class BaseClient:
    """The options and the state of either client."""

    def __init__(
        self,
        *addresses: str,
        timeout_s: float = 10.0,
        token: str | None = None,
        token_file: FilePath | None = None,
        ca_file: FilePath | None = None,
        probes: bool = True,
        zone: str | None = None,
    ) -> None:
        """Discover all nodes through the first of `addresses`, each the `HOST:PORT` of a RESP port, that answers.

        `timeout_s` bounds a request with all its retries. `ca_file` turns on TLS. The credentials default to the
        environment variables `RELAYMEM_TOKEN`, `RELAYMEM_TOKEN_FILE` and `RELAYMEM_CA_FILE`. With `probes`, a blocking
        call confirms a linearizable recall itself, which takes one network round trip instead of two. Recalls
        prefer the nodes of `zone`.
        """
        if not addresses:
            raise ValueError("addresses must contain at least one HOST:PORT")
        if not 0 < timeout_s <= _MAX_TIMEOUT_S:
            raise ValueError(f"timeout_s must be positive and at most {_MAX_TIMEOUT_S}, got {timeout_s}")
        seeds = [Address.parse(address) for address in addresses]
        create_topology = partial(Topology, seeds, read_credentials(token, token_file, ca_file), zone)
        self._executor = Executor(create_topology, timeout_s, uses_probes=probes)
        self._finish_initialization()

    def _finish_initialization(self) -> None:
        pass


def _create_blocking_method(create_plan: Callable[P, Plan[T]]) -> Callable[Concatenate["Client", P], T]:
    def run_operation(self: "Client", /, *arguments: P.args, **options: P.kwargs) -> T:
        return self._executor.run_plan(create_plan(*arguments, **options))

    return _copy_signature(create_plan, run_operation)


def _create_async_method(
    create_plan: Callable[P, Plan[T]],
) -> Callable[Concatenate["AsyncClient", P], Coroutine[Any, Any, T]]:
    async def run_operation(self: "AsyncClient", /, *arguments: P.args, **options: P.kwargs) -> T:
        return await self._executor.run_plan_async(create_plan(*arguments, **options))

    return _copy_signature(create_plan, run_operation)


def _create_blocking_fleet_method(
    create_plan: Callable[Concatenate[Topology, P], Plan[T]],
) -> Callable[Concatenate["Client", P], T]:
    def run_operation(self: "Client", /, *arguments: P.args, **options: P.kwargs) -> T:
        return self._executor.run_plan(create_plan(self._executor.discover_topology(), *arguments, **options))

    return _copy_signature(create_plan, run_operation)


def _create_async_fleet_method(
    create_plan: Callable[Concatenate[Topology, P], Plan[T]],
) -> Callable[Concatenate["AsyncClient", P], Coroutine[Any, Any, T]]:
    async def run_operation(self: "AsyncClient", /, *arguments: P.args, **options: P.kwargs) -> T:
        topology = await self._executor.discover_topology_async()
        return await self._executor.run_plan_async(create_plan(topology, *arguments, **options))

    return _copy_signature(create_plan, run_operation)


def _copy_signature(create_plan: Callable[..., Any], method: T) -> T:
    """Make `help` and `inspect.signature` describe `method` by `create_plan`."""
    signature = inspect.signature(create_plan)
    parameters = [inspect.Parameter("self", inspect.Parameter.POSITIONAL_ONLY)]
    parameters += [parameter for parameter in signature.parameters.values() if parameter.annotation is not Topology]
    result_type = get_args(signature.return_annotation)[-1]
    vars(method)["__signature__"] = signature.replace(parameters=parameters, return_annotation=result_type)
    update_wrapper(cast(Any, method), create_plan)
    return method


class Client(BaseClient):
    """A thread-safe client of a cluster or a fleet. Every operation raises `RequestError` on failure.

    Writes take a `request_id`, by default a new UUIDv7, and apply once however often they are retried.
    Recalls are linearizable; with `min_index` they instead return a state that is at least that new.
    """

    remember = _create_blocking_method(_operations.remember)
    update = _create_blocking_method(_operations.update)
    refresh = _create_blocking_method(_operations.refresh)
    forget = _create_blocking_method(_operations.forget)
    forget_all = _create_blocking_method(_operations.forget_all)
    forget_matching = _create_blocking_method(_operations.forget_matching)
    write_batch = _create_blocking_method(_operations.write_batch)
    write_many = _create_blocking_method(_bulk.write_many)
    get = _create_blocking_method(_operations.get)
    list_memories = _create_blocking_method(_operations.list_memories)
    search = _create_blocking_method(_operations.search)
    search_many = _create_blocking_method(_operations.search_many)
    count_memories = _create_blocking_method(_operations.count_memories)
    list_prefix = _create_blocking_fleet_method(_prefixes.list_prefix)
    search_prefix = _create_blocking_fleet_method(_prefixes.search_prefix)
    fetch_usage = _create_blocking_fleet_method(_usage.fetch_usage)
    set_quota = _create_blocking_fleet_method(_usage.set_quota)
    remove_quota = _create_blocking_fleet_method(_usage.remove_quota)
    list_quotas = _create_blocking_fleet_method(_usage.list_quotas)

    def _finish_initialization(self) -> None:
        self._executor.discover_topology()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Close all connections, those of requests in progress when these end. A later request opens a new one."""
        self._executor.close()

    def list_namespaces(self, prefix: str = "", *, page_size: int = MAX_PAGE_SIZE) -> Iterator[str]:
        """Iterate in order over the namespaces of all clusters that start with `prefix`. Each page is one recall."""
        listing = NamespaceListing(self._executor.discover_topology(), prefix, page_size)
        while names := self._executor.run_plan(listing.fetch_names()):
            yield from names


class AsyncClient(BaseClient):
    """`Client` for asyncio. All concurrent requests of an event loop share one connection to each node.

    It discovers the nodes in `async with`, or else at its first request. A cancelled write may still be applied.
    """

    remember = _create_async_method(_operations.remember)
    update = _create_async_method(_operations.update)
    refresh = _create_async_method(_operations.refresh)
    forget = _create_async_method(_operations.forget)
    forget_all = _create_async_method(_operations.forget_all)
    forget_matching = _create_async_method(_operations.forget_matching)
    write_batch = _create_async_method(_operations.write_batch)
    write_many = _create_async_method(_bulk.write_many)
    get = _create_async_method(_operations.get)
    list_memories = _create_async_method(_operations.list_memories)
    search = _create_async_method(_operations.search)
    search_many = _create_async_method(_operations.search_many)
    count_memories = _create_async_method(_operations.count_memories)
    list_prefix = _create_async_fleet_method(_prefixes.list_prefix)
    search_prefix = _create_async_fleet_method(_prefixes.search_prefix)
    fetch_usage = _create_async_fleet_method(_usage.fetch_usage)
    set_quota = _create_async_fleet_method(_usage.set_quota)
    remove_quota = _create_async_fleet_method(_usage.remove_quota)
    list_quotas = _create_async_fleet_method(_usage.list_quotas)

    async def __aenter__(self) -> Self:
        await self._executor.discover_topology_async()
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Close all connections, those of requests in progress when these end. A later request opens a new one."""
        self._executor.close()
        # The first iteration of the event loop closes the transports, and the second their sockets.
        await asyncio.sleep(0)
        await asyncio.sleep(0)

    async def list_namespaces(self, prefix: str = "", *, page_size: int = MAX_PAGE_SIZE) -> AsyncIterator[str]:
        """Iterate in order over the namespaces of all clusters that start with `prefix`. Each page is one recall."""
        listing = NamespaceListing(await self._executor.discover_topology_async(), prefix, page_size)
        while names := await self._executor.run_plan_async(listing.fetch_names()):
            for name in names:
                yield name
