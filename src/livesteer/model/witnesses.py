"""A witness counts the cells of an alarm's region, since a sum of 0 or an unmet `where` can't show that it has any."""

from __future__ import annotations

from typing import Any

_WITNESS = 1 << 38  # is added to the alarm's index


def parts_of(index: int, order: dict[str, Any]) -> list[tuple[int, dict[str, Any]]]:
    """A monitor's index and arguments, and then those of its witness if it has one."""
    if "witness" not in order:
        return [(index, order)]
    return [(index, order), (index + _WITNESS, witness_of(order) | order["witness"])]


def witness_of(order: dict[str, Any]) -> dict[str, Any]:
    return {"object": order["object"], "view": "area", "args": {"region": order["args"]["region"]}}
