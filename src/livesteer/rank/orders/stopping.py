"""Which alarms, tracks and records by time are stopped, once they have proved too dear. It is pure."""

from __future__ import annotations

from collections.abc import Hashable

from livesteer.model.entries import ALARM, RECORD, TRACK
from livesteer.model.orders import Order
from livesteer.tracks.windows import sampling_of

_PRECEDENCE = ALARM, TRACK, RECORD


def too_dear(orders: list[Order], costs: list[float], fitting: float) -> list[Order]:
    """`fitting` is the part of their costs that there is room for. Alarms have first call on it, and then the oldest.

    One that doesn't fit takes no room, so a dear order never costs a cheap one its place.
    """
    room, stopped = fitting * sum(costs), []
    dear_work = set()
    ranked = sorted(zip(orders, costs, strict=True), key=lambda it: (_PRECEDENCE.index(it[0].kind), it[0].index))
    for order, cost in ranked:
        if cost > room or _work_of(order) in dear_work:
            stopped.append(order)
            dear_work.add(_work_of(order))
        else:
            room -= cost
    return stopped


def _work_of(order: Order) -> Hashable:
    """Equal for orders that share most of their cost. The oldest has borne it, and the next would in its place."""
    if order.kind == TRACK:
        return sampling_of(order.args), frozenset(order.args["reads"])
    return order.index if order.kind == ALARM else None
