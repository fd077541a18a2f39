"""Which alarms, tracks and records by time are stopped, once they have proved too expensive. It is pure."""

from __future__ import annotations

from collections.abc import Hashable

from livesteer.model.entries import ALARM, RECORD, TRACK
from livesteer.model.monitors import Monitor
from livesteer.tracks.windows import sampling_of

_PRECEDENCE = ALARM, TRACK, RECORD


def too_expensive(orders: list[Monitor], costs: list[float], fitting: float) -> list[Monitor]:
    """`fitting` is the part of their costs that there is room for. Alarms have first call on it, and then the oldest.

    One that doesn't fit takes no room, so an expensive order never costs a cheap one its place.
    """
    room, stopped = fitting * sum(costs), []
    expensive_work = set()
    ranked = sorted(zip(orders, costs, strict=True), key=lambda it: (_PRECEDENCE.index(it[0].kind), it[0].index))
    for order, cost in ranked:
        if cost > room or _work_of(order) in expensive_work:
            stopped.append(order)
            expensive_work.add(_work_of(order))
        else:
            room -= cost
    return stopped


def _work_of(order: Monitor) -> Hashable:
    """Equal for monitors that share most of their cost. The oldest has borne it, and the next would in its place."""
    if order.kind == TRACK:
        return sampling_of(order.args), frozenset(order.args["reads"])
    return order.index if order.kind == ALARM else None
