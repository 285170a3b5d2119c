"""RESP2 for a non-blocking connection. redis-py's parsers read from their own sockets."""

from collections.abc import Callable
from functools import partial
from typing import Any, Protocol


class ErrorReply(Exception):  # noqa: N818
    """The text of an error reply. A reader returns it as a value."""


class Reader(Protocol):
    """The interface of `hiredis.Reader`."""

    def feed(self, data: bytes, /) -> None: ...

    def gets(self) -> Any:
        """Return the next reply, or False if it is incomplete."""


class PythonReader:
    """Parses each byte once, however a reply is split. It raises `ValueError` for anything but RESP2."""

    def __init__(self) -> None:
        self._buffer = b""
        self._offset = 0
        self._open_arrays: list[tuple[list[Any], int]] = []

    def feed(self, data: bytes, /) -> None:
        self._buffer = self._buffer[self._offset :] + data
        self._offset = 0

    def gets(self) -> Any:
        buffer, open_arrays = self._buffer, self._open_arrays
        while (line_end := buffer.find(b"\r\n", self._offset)) >= 0:
            marker, line, end = chr(buffer[self._offset]), buffer[self._offset + 1 : line_end], line_end + 2
            value: Any
            if marker in "$*" and (length := int(line)) < 0:
                value = None
            elif marker == "$":
                if end + length + 2 > len(buffer):
                    return False
                value, end = buffer[end : end + length], end + length + 2
            elif marker == "*":
                value = []
            elif marker == ":":
                value = int(line)
            elif marker in "+-":
                value = line if marker == "+" else ErrorReply(line.decode(errors="replace"))
            else:
                raise ValueError(f"expected a RESP2 type marker, got {marker!r}")
            self._offset = end
            if marker == "*" and length > 0:
                open_arrays.append((value, length))
                continue
            while open_arrays:
                elements, expected_length = open_arrays[-1]
                elements.append(value)
                if len(elements) < expected_length:
                    break
                value = open_arrays.pop()[0]
            else:
                return value
        return False


def _pack_arguments(arguments: tuple[Any, ...]) -> bytes:
    parts = [argument if isinstance(argument, bytes) else str(argument).encode() for argument in arguments]
    return b"*%d\r\n%b" % (len(parts), b"".join([b"$%d\r\n%b\r\n" % (len(part), part) for part in parts]))


create_reader: Callable[[], Reader]
pack_command: Callable[[tuple[Any, ...]], bytes]
try:
    import hiredis

    create_reader = partial(hiredis.Reader, protocolError=ValueError, replyError=ErrorReply)
    pack_command = hiredis.pack_command
except ImportError:
    create_reader, pack_command = PythonReader, _pack_arguments
