"""The helpers that tests/overload/test_bursts.py shares with other tests."""

from __future__ import annotations

from typing import Any

from livesteer.model.view import Plan, View

NODES, PART_BYTES, STEP_S, LINK_BYTES_PER_S = 2, 250_000, 0.2, 100e6


class Bulky(View):
    in_ranks = True

    def plan(self, spec: Any, args: dict[str, Any], nodes: int) -> Plan:
        return Plan(args, reply_bytes=NODES * PART_BYTES)

    def answer(self, pieces: Any, args: dict[str, Any]) -> tuple[Any, int]:
        return bytes(PART_BYTES), 0

    def merge(self, partials: list[Any], args: dict[str, Any]) -> Any:
        return len(partials)
