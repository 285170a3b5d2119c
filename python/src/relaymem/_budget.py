"""The limit on retries."""

import threading

from ._fork import register_fork_reset


class RetryBudget:
    """A token bucket that limits retries to a fraction of the requests, so that they cannot multiply the load."""

    CAPACITY = 1024
    TOKENS_PER_REQUEST = 0.1

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._token_count = float(self.CAPACITY)
        register_fork_reset(self)

    def reset_after_fork(self) -> None:
        self._lock = threading.Lock()

    def record_request(self) -> None:
        if self._token_count != self.CAPACITY:
            with self._lock:
                self._token_count = min(self.CAPACITY, self._token_count + self.TOKENS_PER_REQUEST)

    def try_acquire_token(self) -> bool:
        with self._lock:
            if self._token_count < 1:
                return False
            self._token_count -= 1
            return True
