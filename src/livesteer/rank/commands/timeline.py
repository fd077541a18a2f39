"""Where the solver is, in steps and in model time, as its commands see it."""

from __future__ import annotations

from livesteer.rank.collectives.comm import Communicator
from livesteer.rank.collectives.model_times import ModelTimes
from livesteer.rank.commands.schedules import Moment


class Timeline:
    """native/step.c moves it on at each boundary."""

    __slots__ = ("_least", "_times", "first", "step", "step_before", "time", "time_before", "untimed_call")

    def __init__(self, comm: Communicator, step: int, time: float | None) -> None:
        self.step = self.step_before = step
        self.time = time  # It is None until the solver has given this boundary's time.
        self.time_before = time  # This is the last time that was given before this boundary.
        self.first: Moment | None = None  # This is the first boundary that had a time.
        self.untimed_call = False  # True if the last `apply` was given no time.
        self._times = ModelTimes(comm)
        self._least: list[float | None] = []

    @property
    def now(self) -> Moment:
        return Moment.after(self.before, self.step, self.time, self.untimed_call)

    @property
    def before(self) -> Moment:
        return Moment(self.step_before, self.time_before)

    def note_first(self) -> None:
        self.first = Moment(self.step, self.time)

    def compare(self, next_time: float) -> None:
        """Collective. Afterwards the ranks agree on whether this time has come, though their times may still differ."""
        self.time_before, self.time = self._times.compare((self.time_before, self.time), next_time)

    def adopt_least(self) -> None:
        """Take the least of the ranks' times for this rank's. Collective."""
        self.time_before, self.time = self._least_times()[:2]
        self.untimed_call |= self.time is None

    def least_first_and_before(self) -> tuple[Moment, Moment]:
        """`first` and `before`, made the same on all ranks. Collective."""
        time_before, _, first_step, first_time = self._least_times()
        return Moment(int(first_step or 0), first_time), Moment(self.step_before, time_before)

    def forget_least(self) -> None:
        """Call it when a batch begins. Within one, the ranks find their least times only once."""
        self._least = []

    def finish(self) -> None:
        self._times.finish()

    def _least_times(self) -> list[float | None]:
        if not self._least:
            first = self.first[:2] if self.first else (None, None)
            self._least = [*self._times.least((self.time_before, self.time)), *self._times.least(first)]
        return self._least
