"""What the ranks have measured in one period. They agree on it in a ballot, so all of them hold the same numbers."""

from __future__ import annotations

from typing import NamedTuple


class Spent(NamedTuple):
    """Step time that steering has added, by its cause: in seconds, or as shares of the solver's own time."""

    upkeep: float = 0.0  # ballots, and calls that no request has caused
    commands: float = 0.0  # with their reactions and effects
    frames: float = 0.0  # the fresh ones
    copies: float = 0.0  # lasting frames
    answers: float = 0.0  # the ranks' own
    orders: float = 0.0  # tracks, records and alarms
    agents: float = 0.0  # their quick answers, and sending those of the ranks
    views: float = 0.0  # their slow ones
    transfers: float = 0.0  # their gathers and uploads
    reports: float = 0.0  # their reports, beats and staging of commands
    meetings: float = 0.0  # the collectives that batches of commands add, with the waits that those make
    intake: float = 0.0  # the part of commands' time that a boundary pays for one as for many, where ranks may rest

    @property
    def fixed(self) -> float:
        """The part that no refusal of a query would save."""
        return self.upkeep + self.frames + self.orders + self.reports + self.intake

    @property
    def quick(self) -> float:
        """The part that follows the rate of queries."""
        return self.answers + self.agents

    @property
    def background(self) -> float:
        """The part that is in the agents' threads."""
        return self.views + self.transfers

    @property
    def shown(self) -> tuple[float, ...]:
        """By the Allowance's KINDS."""
        agents = self.agents + self.background + self.reports
        commands = self.commands + self.meetings + self.intake
        return self.upkeep, commands, self.frames + self.copies, self.answers, agents, self.orders


class Signals(NamedTuple):
    """Each is true if it is so on any node."""

    watched: bool = False  # somebody has used the run lately
    followed: bool = False  # somebody has lately asked for a particular step, as a subscription does
    wanted: bool = False  # a request is waiting for a lasting frame
    frameless: bool = False  # a rank has no room for frames, or they are gone before queries reach them
    short: bool = False  # a gateway is holding queries back for want of rate
    hogged: bool = False  # one user asks it for much, while others ask for little
    flooded: bool = False  # it is refusing over a fifth of its queries
    pressed: bool = False  # an agent is holding a gather or an upload back
    sharing: bool = False  # an agent has no core of its own
    commanded: bool = False  # a boundary has had commands, schedules or forcings to see to


class Reading(NamedTuple):
    elapsed_s: float
    steps: int = 1
    ballots: int = 1
    spent: Spent = Spent()
    signals: Signals = Signals()
    # What one of each takes of the busiest core. These choose how often there is one, and are not charged.
    ballot_s: float = 0.0
    frame_s: float = 0.0
    copy_s: float = 0.0
    fetch_s: float = 0.0  # binding and fetching the solver's arrays, for one boundary's answers
    # With no `agree`: the share of its time that every rank has lately waited for ballots, and the most that one has
    # waited in this period.
    drift: float = 0.0
    drift_s_max: float = 0.0
    admitted_s: float = 0.0  # the work that the busiest gateway has sent for the ranks to answer, in the rate's unit
    marginal: float = 1.0  # the part of quick queries' cost that grows with their number
    actions_s: float = 0.0  # the part of the commands' time that scheduled actions took, which no gateway can pace
    in_step: bool = True  # whether the ballots rode in the solver's own reductions
    drift_lost: float = 0.0  # With no `agree`: the share of its time that the run has lately lost to ballots.
    voting_s: float = 0.0  # the part of upkeep that ballots took, and that a rest would not
    intake_s: float = 0.0  # the part of the commands' time that does not grow with their number
    ahead_s: float = 0.0  # If a rise has ended a calm period, it took so much beyond the target. The mean hides that.
    follows_calm: bool = False  # True if the period before was a calm one.

    @property
    def voting(self) -> float:
        """`voting_s` as a fraction of upkeep."""
        return min(self.voting_s / self.spent.upkeep, 1.0) if self.voting_s > 0 < self.spent.upkeep else 0.0
