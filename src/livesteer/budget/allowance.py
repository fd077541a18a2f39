"""What the ranks tell gateways of the budget. It travels by the board, the agents and the stations."""

from __future__ import annotations

from msgspec import Struct

KINDS = ("upkeep", "commands", "frames", "answers", "agents", "orders")
_CALM = 0.7  # of the budget
CALM_STEPS = 16  # A period may have so many while steering takes less than that. The status is a mean over as many.


class Allowance(Struct, frozen=True, array_like=True, gc=False):
    """Shares and totals are of the step time that steering adds, on the ranks' clock."""

    # Counts the periods of an attempt, so that the newest can be told. It is 0 before the first.
    period: int = 0
    # The share of step time that steering may add.
    budget: float = 0.0
    # Seconds of work a second that each gateway may admit for quick queries, in the unit of an answer's `cost_s`.
    # The ranks measure what all gateways cause together, and move the rate by that.
    rate: float = 0.0
    # The share of step time that each of KINDS has lately added.
    shares: tuple[float, ...] = ()
    # The share of step time that commands may take, over all gateways.
    command_rate: float = 0.0
    # The share that agents' threads may take for slow views and gathers, with the copies that those need.
    background_rate: float = 0.0
    # Running totals for the attempt: the time that has passed, and what commands have added to it.
    clock_s: float = 0.0
    commands_s: float = 0.0
    # Seconds a second for which each agent may work on gathers and uploads on its ranks' cores.
    pace: float = 0.0
    # `commands_s` includes the commands of this step and of all before it.
    commands_step: int = -1
    # The most ranks that take turns on any core.
    crowding: float = 1.0
    # How many steps apart the ranks answer, and how many after they have voted on what to answer.
    answer_steps: int = 1
    lag_steps: int = 0
    # True while the ranks lose so much by meeting for commands that every command counts as expensive.
    expensive_meetings: bool = False
    # True while the ranks are slowing a backlog of acked commands, behind which any further one would have to wait.
    backlogged: bool = False
    # Unless it is 0, the records from this index on are skipping steps, so no further monitor fits.
    thinned_from: int = 0

    @property
    def share(self) -> float:
        """All that steering has lately added to step time."""
        return sum(self.shares)

    @property
    def is_roomy(self) -> bool:
        """Whether steering is so far within the budget that the next period may have CALM_STEPS."""
        return self.share < _CALM * self.budget
