"""A LangGraph store on relaymem. It needs the extra `relaymem[langgraph]`."""

from ._store import RelaymemStore

__all__ = ["RelaymemStore"]
