"""The question "how is each node doing?", which goes through the tree like any other view."""

from __future__ import annotations

from typing import Any

import psutil

from livesteer.model.view import View

PATH = "livesteer.tree.details:Details"


class Details(View):
    """A partial maps node names to their figures."""

    def merge(self, partials: list[Any], args: dict[str, Any]) -> Any:
        return {node: figures for partial in partials for node, figures in partial.items()}


def process_figures() -> dict[str, float]:
    """Memory leaves out the frames that an agent has mapped, which belong to the ranks."""
    process = psutil.Process()
    memory, times = process.memory_info(), process.cpu_times()
    return {"cpu_s": times.user + times.system, "memory_bytes": memory.rss - memory.shared}
