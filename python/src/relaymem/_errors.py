"""The error codes of the API, and the exception that carries one."""

from enum import StrEnum


class ErrorCode(StrEnum):
    """Why a request failed."""

    INVALID_ARGUMENT = "INVALID_ARGUMENT"
    TOO_LARGE = "TOO_LARGE"
    UNAUTHENTICATED = "UNAUTHENTICATED"
    FORBIDDEN = "FORBIDDEN"
    NOT_FOUND = "NOT_FOUND"
    VERSION_MISMATCH = "VERSION_MISMATCH"
    REQUEST_ID_CONFLICT = "REQUEST_ID_CONFLICT"
    REQUEST_ID_EXPIRED = "REQUEST_ID_EXPIRED"
    INDEX_LOST = "INDEX_LOST"
    UPGRADE_REQUIRED = "UPGRADE_REQUIRED"
    MEMORY_FULL = "MEMORY_FULL"
    QUOTA_EXCEEDED = "QUOTA_EXCEEDED"
    OVERLOADED = "OVERLOADED"
    NO_LEADER = "NO_LEADER"
    NO_QUORUM = "NO_QUORUM"
    RECOVERING = "RECOVERING"
    REPLICA_BEHIND = "REPLICA_BEHIND"
    OUTCOME_UNKNOWN = "OUTCOME_UNKNOWN"


class RequestError(Exception):
    """A failed request. A write may have been applied only if `code` is `OUTCOME_UNKNOWN`.

    Repeating that write with `request_id`, which is None for a recall, applies it exactly once.
    """

    def __init__(self, code: ErrorCode, message: str, request_id: str | None = None) -> None:
        super().__init__(code, message, request_id)
        self.code = code
        self.message = message
        self.request_id = request_id

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"
