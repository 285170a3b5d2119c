"""The event loop on which the blocking client runs its pipelines."""

import asyncio
import os
import threading
import weakref
from collections.abc import Coroutine
from typing import Any

from ._plans import T


class BackgroundLoop:
    """An event loop on a daemon thread, which ends when this object is collected."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._loop: asyncio.AbstractEventLoop | None = None

    def start_thread(self) -> bool:
        """Return whether the thread runs. Python refuses new threads in an atexit handler."""
        with self._lock:
            if self._loop is None:
                loop = asyncio.new_event_loop()
                try:
                    threading.Thread(target=_run_loop, args=[loop], name="relaymem-pipeline", daemon=True).start()
                except RuntimeError:
                    loop.close()
                    return False
                self._loop = loop
                # A later atexit handler of the application may still need the loop.
                weakref.finalize(self, _stop_loop, loop, os.getpid()).atexit = False  # type: ignore[misc]
        return True

    def run_coroutine(self, coroutine: Coroutine[Any, Any, T]) -> T:
        assert self._loop is not None
        future = asyncio.run_coroutine_threadsafe(coroutine, self._loop)
        try:
            return future.result()
        finally:
            # After a KeyboardInterrupt, this discards the requests that have not been sent.
            future.cancel()


def _run_loop(loop: asyncio.AbstractEventLoop) -> None:
    # The runner then cancels the remaining tasks, which closes their connections.
    with asyncio.Runner(loop_factory=lambda: loop) as runner:
        runner.get_loop().run_forever()


def _stop_loop(loop: asyncio.AbstractEventLoop, process_id: int) -> None:
    # A forked child shares the loop's descriptors with its parent.
    if os.getpid() == process_id:
        loop.call_soon_threadsafe(loop.stop)
