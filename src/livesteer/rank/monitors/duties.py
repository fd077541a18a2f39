"""What one kind of order asks of a rank."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any, ClassVar

from livesteer.budget.laps import Laps
from livesteer.model.monitors import Monitors
from livesteer.rank.collectives.comm import Communicator
from livesteer.rank.node import Node
from livesteer.rank.objects.catalogue import Objects

Mark = tuple[int, float, int, int]  # a step, its time, the last command applied, and its ordinal in the attempt
PiecesOf = Callable[[str], Any]  # by query key; it gives None for an object that isn't here


class Duty:
    """All ranks call each method but `save` at the same moments."""

    name: ClassVar[str]  # under which checkpoints keep what it saves
    step_s = 0.0  # how long steps take, alike on all ranks

    def __init__(self, orders: Monitors, objects: Objects, comm: Communicator, laps: Laps) -> None:
        self.orders = orders
        self.objects = objects
        self.comm = comm
        self.laps = laps

    def follow(self) -> bool:
        """The monitors have changed, or the run has been resumed. Returns whether it has any to serve."""
        raise NotImplementedError

    def looks(self) -> bool:
        """Whether the next `serve` may need the objects. It must be the same on all ranks."""
        return True

    def laps_asking_about(self, names: list[str]) -> list[int]:
        """The laps of the monitors whose next `serve` may run a view of one of these objects."""
        return []

    def is_idle(self) -> bool:
        """Whether `pass_over` will do for the next step. It is asked only if no duty `looks`."""
        return False

    def pass_over(self, step: int) -> None:
        raise NotImplementedError

    def costs_s(self) -> dict[int, float]:
        """By index, what each monitor that is served has taken of this rank since the laps were last cleared."""
        raise NotImplementedError

    def serve(self, mark: Mark, pieces_of: PiecesOf | None, node: Node | None) -> bool:
        """In `publish`. `pieces_of` is None on all ranks if no duty `looks`, or the objects may be stale.

        `node` is None in a replay, and while shared memory is full. Return True to wake the agent, on all ranks alike.
        """
        raise NotImplementedError

    def join(self, node: Node) -> None:
        """The rank has found room in its node's shared memory."""

    def rest(self) -> None:
        """No boundary is to come soon, since the run ends."""

    def stand(self, mark: Mark, pieces_of: PiecesOf) -> None:
        """The run is paused at this step, which is yet to be published. It is called again after each command."""

    def save(self, step: int, together: bool) -> bytes:
        """For a checkpoint after that boundary. It may be collective only if the ranks are `together`."""
        return b""
