"""Client for relaymem, a replicated memory database for assistant agents."""

from ._bulk import BulkWriteError
from ._changes import Change, Forget, Metadata, Refresh, Remember, Tags, Update, Vector
from ._client import AsyncClient, Client
from ._errors import ErrorCode, RequestError
from ._filters import Filter, Range, TagFilter
from ._request_ids import generate_request_id
from ._results import Memory, NamespacedMemory, Recall, WriteResult
from ._usage import NamespaceUsage, Quota

__all__ = [
    "AsyncClient",
    "BulkWriteError",
    "Change",
    "Client",
    "ErrorCode",
    "Filter",
    "Forget",
    "Memory",
    "Metadata",
    "NamespaceUsage",
    "NamespacedMemory",
    "Quota",
    "Range",
    "Recall",
    "Refresh",
    "Remember",
    "RequestError",
    "TagFilter",
    "Tags",
    "Update",
    "Vector",
    "WriteResult",
    "generate_request_id",
]
