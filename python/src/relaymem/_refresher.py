"""The thread that keeps a client's list of nodes up to date."""

import threading
import time
import weakref
from collections.abc import Callable

from ._fork import register_fork_reset

_MIN_PROMPT_INTERVAL_S = 0.02
_MIN_INTERVAL_S = 1.0
_MAX_INTERVAL_S = 30.0


class Refresher:
    """Calls the bound method `refresh` periodically, and sooner on request, while its object exists."""

    def __init__(self, refresh: Callable[[], None]) -> None:
        self._refresh = weakref.WeakMethod(refresh)
        self._thread: threading.Thread | None = None
        self._is_requested = False
        self._wakeup = threading.Event()
        register_fork_reset(self)

    def start_thread(self) -> None:
        """Start the thread unless it runs. It does not after `stop_thread` or a fork. Of two, the earlier one exits."""
        if self._thread is None:
            self._thread = thread = threading.Thread(target=self._run_loop, name="relaymem-refresh", daemon=True)
            # Python refuses new threads in an atexit handler, where requests must still work.
            try:
                thread.start()
            except RuntimeError:
                self._thread = None

    def reset_after_fork(self) -> None:
        self._wakeup = threading.Event()
        self._thread = None

    def stop_thread(self) -> None:
        self._thread = None

    def request_refresh(self) -> None:
        self._is_requested = True

    def request_prompt_refresh(self) -> None:
        self._is_requested = True
        self._wakeup.set()

    def _run_loop(self) -> None:
        due_time = time.monotonic() + _MAX_INTERVAL_S
        while True:
            self._wakeup.wait(_MIN_INTERVAL_S)
            self._wakeup.clear()
            refresh = self._refresh()
            if refresh is None or self._thread is not threading.current_thread():
                return
            if self._is_requested or time.monotonic() >= due_time:
                self._is_requested = False
                refresh()
                due_time = time.monotonic() + _MAX_INTERVAL_S
            del refresh
            time.sleep(min(_MIN_PROMPT_INTERVAL_S, _MIN_INTERVAL_S))
