"""Replaces, in a forked child, the locks that a thread of the parent may have held."""

import os
import weakref
from typing import Protocol


class _LockOwner(Protocol):
    def reset_after_fork(self) -> None: ...


_owners: weakref.WeakSet[_LockOwner] = weakref.WeakSet()


def register_fork_reset(owner: _LockOwner) -> None:
    _owners.add(owner)


def _reset_owners() -> None:
    for owner in list(_owners):
        owner.reset_after_fork()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_reset_owners)
