"""What a trial leaves to be checked. All times are Unix times."""

from __future__ import annotations

import math
import time
from typing import Any

from msgspec import Struct, field

from bench.record import Asked, Logged, Ordered
from bench.workload import Grid
from livesteer.wire.api import Gap


class Read(Asked, tag="read"):
    """A query. Its status is "ok", "gathered", "streamed", "incomplete" or an error's code."""

    missing: list[Gap] = []  # noqa: RUF012
    flaw: str = ""  # what is wrong with a refusal, or with the pieces of a gather or an incomplete reply
    watched: bool = False  # an update of a subscription, which waits for its step
    gathered: bool = False  # never asked: the answer was sampled from a gather
    last_kept: bool = False
    front: str = "native"
    questions: list[Any] = []  # noqa: RUF012  # of Abacus: (object, view, arguments)
    results: list[bytes] = []  # noqa: RUF012  # for each, its result and the ranks that it lacks, as MessagePack


class Sent(Ordered, tag="sent"):
    """A command. Its status is "refused" if the client was told that it will never apply."""

    code: str = ""  # of the error that ended the wait
    flaw: str = ""  # what is wrong with a refusal
    doubted: bool = False  # its deadline passed with its fate open, and its ticket was asked later
    told_of_deaths: list[float] = []  # noqa: RUF012  # when a wait for its outcome ended with `rank_died`
    front: str = "native"
    call: Any = None  # of Abacus: (object, command, arguments)
    listing: str = ""  # what is wrong with a schedule's place in the list of schedules


class Fault(Struct):
    kind: str
    role: str  # the leader of the log is a role of its own
    name: str
    begun: float
    healed: float = 0.0
    alone: bool = False  # the cluster was healthy before it, and nothing else was done during it
    spare: bool = False  # something else can do the victim's job, so service should not wait for the healing


class Attempt(Struct):
    ranks: int
    skipped: list[int] = []  # by it or an earlier one
    began: float = field(default_factory=time.time)
    log: str = ""  # an export, made after its ranks had gone and before the next began
    stopped: float = math.inf  # when it was told to end
    finished: float = math.inf  # when its last step ended, if the solver did not pass `last`
    steps: int = -1  # these two are known if it was ended, not killed
    checksum: str = ""
    left: int | None = None  # the first entry that it may have left unapplied; None if it had no excuse


class Trial(Struct):
    grid: Grid
    nodes: int
    attempts: list[Attempt] = []
    faults: list[Fault] = []
    reads: list[Read] = []
    sent: list[Sent] = []
    history: list[Logged] = []  # as a gateway gave it at the very end
    commands: list[dict[str, Any]] = []  # of Abacus: the history's, in full
    actions: dict[int, tuple[str, int | None]] = {}  # and the status and step of each schedule's action
    skipped: list[int] = []
    stride: int = 1  # from one boundary's step to the next
    names_last: bool = True  # whether the solver passes `last`
    own: list[int] = []  # the entries of the harness itself, and of its alarms
    well_at: list[float] = []  # when every gateway said that the run was whole
    stalls: list[tuple[float, float]] = []  # from a second after a step, by rank 0's own clock, until the next
    violations: list[str] = []  # seen by the scenario itself
    spans: list[tuple[str, float, float]] = []  # (what, begin, end), over which waits are summed up
    timings: dict[str, list[float]] = {}  # seconds, measured by the scenario itself
