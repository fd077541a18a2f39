"""What the ranks tell gateways of the budget. It travels by the board, the agents and the stations."""

from __future__ import annotations

from msgspec import Struct

KINDS = ("upkeep", "commands", "frames", "answers", "agents")


class Allowance(Struct, frozen=True, array_like=True, gc=False):
    """The rate is for each gateway: the ranks measure what all of them cause together, and set it by that."""

    # Counts the periods of an attempt, so that the newest can be told. It is 0 before the first.
    period: int = 0
    # The share of step time that steering may add.
    budget: float = 0.0
    # Seconds of work a second that a gateway may admit, in the unit of an answer's or a receipt's `cost_s`.
    rate: float = 0.0
    # The share of step time that each of KINDS has lately added.
    shares: tuple[float, ...] = ()

    @property
    def share(self) -> float:
        """All that steering has lately added to step time."""
        return sum(self.shares)
