"""The token and the certificate authority, from arguments or from the environment."""

import os
import re
import ssl
from contextlib import suppress
from pathlib import Path
from typing import TypeAlias

FilePath: TypeAlias = str | os.PathLike[str]

_PEM_CERTIFICATE = re.compile(rb"-----BEGIN [A-Z0-9 ]*CERTIFICATE-----.*?-----END [A-Z0-9 ]*-----", re.DOTALL)


class Credentials:
    """What all connections of a client share. Creating `tls_context` parses the system's CA bundle."""

    def __init__(self, token: str | None, token_file: Path | None, tls_context: ssl.SSLContext | None) -> None:
        self.tls_context = tls_context
        self.has_token = bool(token)
        self.has_token_file = self.has_token and token_file is not None
        self._token = token
        self._token_file = token_file

    def read_token(self) -> str | None:
        """Read the token file again. If it is now a pipe, missing or empty, return the last token."""
        with suppress(OSError, ValueError):
            if self._token_file is not None and self._token_file.is_file():
                self._token = _read_token_file(self._token_file) or self._token
        return self._token


def read_credentials(token: str | None, token_file: FilePath | None, ca_file: FilePath | None) -> Credentials:
    """Arguments take precedence over the environment."""
    ca_file = ca_file or os.environ.get("RELAYMEM_CA_FILE")
    tls_context = _create_tls_context(Path(ca_file)) if ca_file else None
    token_file = token_file or os.environ.get("RELAYMEM_TOKEN_FILE")
    if token or not token_file:
        return Credentials(token or os.environ.get("RELAYMEM_TOKEN"), None, tls_context)
    token_path = Path(token_file).absolute()
    return Credentials(_read_token_file(token_path), token_path, tls_context)


def _read_token_file(file: Path) -> str:
    try:
        return file.read_text(encoding="utf-8-sig").strip()
    except UnicodeDecodeError:
        raise ValueError(f"token_file {file} must be UTF-8 text") from None


def _create_tls_context(ca_file: Path) -> ssl.SSLContext:
    # The ssl module accepts only ASCII, but the text around the certificates can have any encoding.
    content = ca_file.read_bytes()
    context = ssl.create_default_context()
    try:
        context.load_verify_locations(cadata=b"\n".join(_PEM_CERTIFICATE.findall(content)).decode("ascii") or content)
    except (ssl.SSLError, ValueError) as error:
        raise ValueError(f"ca_file {ca_file} must hold PEM certificates in UTF-8, or DER: {error}") from None
    return context
