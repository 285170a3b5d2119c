"""LangGraph's `BaseStore`. Both `batch` and `abatch` embed the texts and then run one plan."""

import asyncio
from collections.abc import Iterable
from typing import Any

from langgraph.store.base import (
    BaseStore,
    GetOp,
    IndexConfig,
    InvalidNamespaceError,
    Item,
    ListNamespacesOp,
    Op,
    PutOp,
    Result,
    SearchItem,
    SearchOp,
    TTLConfig,
)
from langgraph.store.base.embed import ensure_embeddings, get_text_at_path

from .._changes import Vector
from .._client import AsyncClient, Client
from .._plans import Plan, gather_plans
from ._conditions import matches_conditions, parse_conditions
from ._layout import Layout, list_namespaces
from ._records import get_item, put_item, refresh_ttls
from ._search import ItemSearch


class RelaymemStore(BaseStore):
    """Serves synchronous and asynchronous calls, whichever kind of `client` it is given. It is thread-safe.

    `index` and `ttl` are as in LangGraph's own stores; `index["dims"]` must be the cluster's dimension. The store uses
    the namespaces that start with `prefix`. Namespaces that share their first `partition_depth` labels are in one
    cluster of a fleet. Items are found only with the `prefix` and the `partition_depth` with which they were put.
    """

    supports_ttl = True

    def __init__(
        self,
        client: Client | AsyncClient,
        *,
        index: IndexConfig | None = None,
        ttl: TTLConfig | None = None,
        prefix: str = "langgraph/",
        partition_depth: int = 2,
    ) -> None:
        self.ttl_config = ttl
        self.index_config = index
        self.embeddings = ensure_embeddings(index.get("embed")) if index else None
        fields = (index or {}).get("fields") or ["$"]
        self._fields = [fields] if isinstance(fields, str) else fields
        self._executor = client._executor
        self._layout = Layout(prefix, partition_depth)

    def batch(self, ops: Iterable[Op]) -> list[Result]:
        operations = list(ops)
        texts, queries = self._list_texts(operations)
        text_vectors, query_vectors = {}, {}
        if self.embeddings is not None:
            text_vectors = dict(zip(texts, self.embeddings.embed_documents(texts) if texts else [], strict=True))
            query_vectors = {query: self.embeddings.embed_query(query) for query in queries}
        return self._executor.run_plan(self._plan_batch(operations, text_vectors, query_vectors))

    async def abatch(self, ops: Iterable[Op]) -> list[Result]:
        operations = list(ops)
        texts, queries = self._list_texts(operations)
        text_vectors, query_vectors = {}, {}
        if self.embeddings is not None:
            text_vectors = dict(zip(texts, await self.embeddings.aembed_documents(texts) if texts else [], strict=True))
            vectors = await asyncio.gather(*map(self.embeddings.aembed_query, queries))
            query_vectors = dict(zip(queries, vectors, strict=True))
        return await self._executor.run_plan_async(self._plan_batch(operations, text_vectors, query_vectors))

    def _list_texts(self, operations: list[Op]) -> tuple[list[str], list[str]]:
        """Return the distinct texts and queries to embed."""
        texts = [text for put in _select_last_puts(operations) for text in self._list_indexed_texts(put)]
        queries = [search.query for search in operations if isinstance(search, SearchOp) and search.query]
        return list(dict.fromkeys(texts)), list(dict.fromkeys(queries))

    def _list_indexed_texts(self, put: PutOp) -> list[str]:
        if self.embeddings is None or put.value is None or put.index is False:
            return []
        fields = self._fields if put.index is None else [put.index] if isinstance(put.index, str) else put.index
        return list(dict.fromkeys(text for field in fields for text in get_text_at_path(put.value, field)))

    def _plan_batch(
        self, operations: list[Op], text_vectors: dict[str, Any], query_vectors: dict[str, Any]
    ) -> Plan[list[Result]]:
        """As in `PostgresStore`, the reads of a batch precede its puts."""
        puts = [self._plan_put(put, text_vectors) for put in _select_last_puts(operations)]
        reads = [self._plan_read(read, query_vectors) for read in operations if not isinstance(read, PutOp)]
        results = iter((yield from gather_plans(reads)))
        yield from gather_plans(puts)
        return [None if isinstance(operation, PutOp) else next(results) for operation in operations]

    def _plan_put(self, put: PutOp, text_vectors: dict[str, Any]) -> Plan[None]:
        if not put.namespace and put.value is not None:
            raise InvalidNamespaceError("Namespace cannot be empty.")
        # A zero vector has no similarity.
        vectors = [text_vectors[text] for text in self._list_indexed_texts(put) if any(text_vectors[text])]
        return put_item(self._layout.encode_name(put.namespace), put, vectors)

    def _plan_read(self, operation: Op, query_vectors: dict[str, Any]) -> Plan[Any]:
        if isinstance(operation, GetOp):
            return self._plan_get(operation)
        if not isinstance(operation, SearchOp | ListNamespacesOp):
            raise ValueError(f"unknown operation type {type(operation).__name__}")
        if operation.limit < 0 or operation.offset < 0:
            raise ValueError(f"limit and offset must not be negative, got {operation.limit} and {operation.offset}")
        if isinstance(operation, ListNamespacesOp):
            return list_namespaces(self._layout, self._executor.discover_topology(), operation)
        return self._plan_search(operation, query_vectors.get(operation.query or ""))

    def _plan_get(self, operation: GetOp) -> Plan[Item | None]:
        record = yield from get_item(self._layout.encode_name(operation.namespace), operation.key)
        if record is None:
            return None
        if operation.refresh_ttl:
            yield from refresh_ttls([record])
        created_at, updated_at = record.compute_times()
        return Item(
            namespace=operation.namespace,
            key=record.key,
            value=record.value or {},
            created_at=created_at,
            updated_at=updated_at,
        )

    def _plan_search(self, operation: SearchOp, vector: Vector | None) -> Plan[list[SearchItem]]:
        labels, conditions = operation.namespace_prefix, parse_conditions(operation.filter)
        if operation.limit == 0:
            return []
        search = ItemSearch(conditions, operation.offset + operation.limit, vector)
        topology, prefix = self._executor.discover_topology(), self._layout.encode_name(labels)
        records = (yield from search.find_records(topology, prefix, len(self._fields)))[operation.offset :]
        if not all(record.is_whole_item for record in records):
            loaded = yield from gather_plans(record.load_item() for record in records)
            # A concurrent put may have replaced a value that had to be loaded.
            records = [record for record in loaded if record and matches_conditions(record.value, conditions)]
        if operation.refresh_ttl:
            yield from refresh_ttls(records)
        namespaces = self._layout.decode_names([record.name for record in records])
        return [
            SearchItem(namespace, record.key, record.value or {}, *record.compute_times(), record.score)
            for namespace, record in zip(namespaces, records, strict=True)
        ]


def _select_last_puts(operations: list[Op]) -> Iterable[PutOp]:
    return {(tuple(put.namespace), put.key): put for put in operations if isinstance(put, PutOp)}.values()
