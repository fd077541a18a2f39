"""Questions about the nodes themselves, which go through the tree as any view does."""

from __future__ import annotations

import asyncio
import contextlib
from typing import Any

from msgspec import Raw

from livesteer.model.view import load_view
from livesteer.tree.fanout import Fanout
from livesteer.tree.tally import Tally
from livesteer.wire import codec, tree


async def ask_nodes(fanout: Fanout, attempt: int, path: str, args: dict[str, Any], timeout_s: float) -> tuple[Any, int]:
    """Put a question to every node that can be heard. Returns the merged answer, if any, and who gave it."""
    settled = asyncio.Event()
    ask = tree.Ask(0, attempt, 0, "", path, Raw(codec.encode(args)), None, None, timeout_s, urgent=True)

    def on_news(tally: Tally) -> None:
        if tally.more != tree.More.EXPECTED:
            settled.set()

    tally = fanout.ask(ask, on_news)
    on_news(tally)
    try:
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(settled.wait(), timeout_s)
    finally:
        fanout.close(tally)
    partials = list(map(codec.decode, tally.partials))
    return (load_view(path).merge(partials, args) if partials else None), tally.ranks
