"""The token and the certificate authority, from arguments or from the environment."""

import os
from pathlib import Path
from typing import Any, TypeAlias

import redis

FilePath: TypeAlias = str | os.PathLike[str]


def read_credentials(token: str | None, token_file: FilePath | None, ca_file: FilePath | None) -> dict[str, Any]:
    """Return the matching options of a redis-py connection pool. Arguments take precedence over the environment."""
    options: dict[str, Any] = {"password": token or _read_token(token_file)}
    if ca_file := ca_file or os.environ.get("RELAYMEM_CA_FILE"):
        options.update(
            connection_class=redis.SSLConnection,
            ssl_ca_data=_read_text(ca_file),
            ssl_check_hostname=True,
        )
    return options


def _read_token(token_file: FilePath | None) -> str | None:
    if token_file := token_file or os.environ.get("RELAYMEM_TOKEN_FILE"):
        return _read_text(token_file)
    return os.environ.get("RELAYMEM_TOKEN")


def _read_text(file: FilePath) -> str:
    return Path(file).read_text(encoding="utf-8-sig").strip()
