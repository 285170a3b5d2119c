"""The token and the certificate authority, from arguments or from the environment."""

import os
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeAlias

import redis

from ._transport import PlainConnection, TlsConnection

FilePath: TypeAlias = str | os.PathLike[str]


class _TokenFile(redis.CredentialProvider):
    """Reads `file` for each connection. If it is then a pipe, missing or empty, the last token is used."""

    def __init__(self, file: FilePath, token: str) -> None:
        self._file = Path(file).absolute()
        self._token = token

    def get_credentials(self) -> tuple[str]:
        with suppress(OSError, UnicodeDecodeError):
            if self._file.is_file():
                self._token = _read_text(self._file) or self._token
        return (self._token,)


def read_credentials(token: str | None, token_file: FilePath | None, ca_file: FilePath | None) -> dict[str, Any]:
    """Return the matching options of a redis-py connection pool. Arguments take precedence over the environment."""
    options: dict[str, Any] = {"connection_class": PlainConnection, **_read_token_options(token, token_file)}
    if ca_file := ca_file or os.environ.get("RELAYMEM_CA_FILE"):
        options.update(
            connection_class=TlsConnection,
            ssl_ca_data=_read_text(ca_file),
            ssl_check_hostname=True,
        )
    return options


def _read_token_options(token: str | None, token_file: FilePath | None) -> dict[str, Any]:
    token_file = token_file or os.environ.get("RELAYMEM_TOKEN_FILE")
    if token or not token_file:
        return {"password": token or os.environ.get("RELAYMEM_TOKEN")}
    token = _read_text(token_file)
    return {"credential_provider": _TokenFile(token_file, token)} if token else {}


def _read_text(file: FilePath) -> str:
    return Path(file).read_text(encoding="utf-8-sig").strip()
