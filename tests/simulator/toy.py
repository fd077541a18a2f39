"""A simulation whose right answers are easy to work out: a row of patches that keep changing owner.

A patch's only state is a number that commands stir, in a way that depends on their order. Every cell of the patch
shows that number and the step, so a piece from another step, or one command too many, changes any sum.
"""

from __future__ import annotations

from collections.abc import Iterable
from dataclasses import dataclass, field
from random import Random
from typing import TYPE_CHECKING, Annotated, Any, ClassVar, NamedTuple

import numpy as np

import livesteer
from livesteer.model.errors import UsageError
from tests.simulator.loop import Process
from tests.simulator.ranks import Collective, Comm, OverlappingComm, StartingComm

if TYPE_CHECKING:
    from tests.simulator.world import World

PATCHES, SIDE = 12, 2
MODULUS = 1_000_003
REJECTED_EVERY = 4
Patch = Annotated[int, livesteer.Param(0, low=0, high=PATCHES)]


def stirred(state: int, number: int) -> int:
    return (state * 31 + number) % MODULUS


def shown(state: int, step: int) -> int:
    return step * MODULUS + state


class Applied(NamedTuple):
    """One run of a handler. `number` is unique among all clients' commands; `end` is exclusive."""

    index: int
    step: int
    number: int
    first: int
    end: int


@dataclass
class Checkpoint:
    step: int
    steering: bytes
    applied: list[Applied]
    states: dict[int, int] = field(default_factory=dict)
    ranks: int = 0  # that have written their share


class Census(livesteer.View):
    """Each patch, with its value. It has no proof by area, so every rank must answer or be ruled out."""

    params: ClassVar = {"nonce": livesteer.Param(0)}  # so that queries can differ

    def answer(self, pieces: Any, args: dict[str, Any]) -> tuple[Any, int]:
        return [
            [lo // SIDE, part.fields["level"][row, 0, 0].item()]
            for part in pieces.parts
            for lo, row in zip(part.layout.lo[:, 0].tolist(), part.layout.row.tolist(), strict=True)
        ], 0

    def merge(self, partials: list[Any], args: dict[str, Any]) -> Any:
        return [patch for partial in partials for patch in partial]


class Job:
    """One attempt, or a replay. `nodes` names each rank's node."""

    def __init__(
        self,
        world: World,
        nodes: list[str],
        resume: Checkpoint | None,
        skip: tuple[int, ...],
        replays: bool = False,
        revise: Iterable[int] = (),
    ) -> None:
        self.world, self.nodes, self.resume, self.skip, self.replays = world, nodes, resume, skip, replays
        self.revise = tuple(revise)
        self.last_step = 1 << 60
        self.refusal = ""  # why `attach` raised
        self.checkpoints: list[Checkpoint] = []
        self.around_closing: list[Checkpoint] = []  # from just before `close()`, and from after it
        self.drafts: dict[tuple[int, str], Checkpoint] = {}
        self.in_transit: dict[tuple[int, int], int] = {}  # states, by step and patch
        self.collectives: dict[int, Collective] = {}
        self._owners: dict[int, list[int]] = {}
        self.ranks = [world.shape.toy(self, rank) for rank in range(len(nodes))]

    @property
    def replaying(self) -> dict[str, Any]:
        """The arguments of `attach`."""
        return {"replay": "disk", "skip": self.skip, "revise": self.revise}

    @property
    def attempt(self) -> int:
        return max((rank.steering.attempt for rank in self.ranks if rank.steering), default=0)

    @property
    def step(self) -> int:
        return max(rank.step for rank in self.ranks)

    @property
    def ended(self) -> bool:
        return all(rank.phase == "ended" for rank in self.ranks)

    def owners(self, step: int) -> list[int]:
        """Each patch's rank."""
        shape = self.world.shape
        era = step // shape.move_every if shape.reduces else 0
        if era not in self._owners:
            self._owners[era] = Random(era).choices(range(len(self.nodes)), k=PATCHES)
        return self._owners[era]

    def end(self) -> None:
        self.last_step = self.world.shape.step_after(self.step)

    def kill(self) -> None:
        for rank in self.ranks:
            rank.process.kill()


class Toy:
    """One rank. A test can add objects in `declare`, and change them in `between_steps`."""

    names_last = True  # If not, it never passes `last`, and `close()` applies the last commands.

    may_track = False  # True keeps rank 0's checkpoint, which alone holds the tracks.

    may_stop = False  # True makes a UsageError in mid-run the job's `refusal`, where it would fail the test.

    def __init__(self, job: Job, rank: int) -> None:
        world, shape = job.world, job.world.shape
        self.job, self.rank, self.shape, self.phase = job, rank, shape, "opening"
        self.process: Process = world.new_process(f"{'replay' if job.replays else 'rank'}{rank}", job.nodes[rank])
        kind = (StartingComm if shape.like_mpi else OverlappingComm) if shape.overlaps else Comm
        self.comm = kind(self.process, rank, len(job.nodes), job.collectives, shape.collective_s)
        self.steering: Any = None
        self.step = job.resume.step if job.resume else -1
        self.applied = list(job.resume.applied) if job.resume else []
        self.states: dict[int, int] = {}
        self.closing_s, self.closing_effects = 0.0, frozenset()
        self._ending_at = 0.0
        self._random = Random(world.random.random())
        self._laid_out: list[int] | None = None
        self.process.start_thread(self._main_or_stop if self.may_stop else self._main)

    def declare(self) -> None:
        box, cells = (0, 0, PATCHES, 1), (PATCHES * SIDE, SIDE)
        self.mesh = self.steering.mesh(
            "row", domain=box, cells=cells, fields={"level": livesteer.Field("m", writable=True)}
        )
        self._level: Any = None
        self.mesh["level"] = lambda: self._level
        self.mesh.view("census", f"{__name__}:Census")
        self.mesh.command(self._stir, name="stir", cost_s=0.01)
        self.mesh.command(self._stir, name="stir_checked", check=self._check, cost_s=0.01)
        self.mesh.command(self._stir, name="stir_last", effects=("regrid",), cost_s=0.01)
        self.steering.react("regrid", lambda: None)

    def between_steps(self) -> None:
        pass

    def before_closing(self) -> None:
        pass

    def _stir(self, target: Any, number: int, first: Patch = 0, end: Patch = PATCHES) -> int:
        self.applied.append(Applied(self.steering.index, self.steering.step, number, first, end))
        mine = [patch for patch in self.states if first <= patch < end]
        for patch in mine:
            self.states[patch] = stirred(self.states[patch], number)
        if self.phase == "closing":
            self._show()
        return len(mine)

    def _check(self, target: Any, number: int, first: int = 0, end: int = PATCHES) -> None:
        if first in self.states and not number % REJECTED_EVERY:
            raise ValueError(f"patch {first} refuses")

    def _main_or_stop(self) -> None:
        try:
            self._main()
        except UsageError as error:
            self.job.refusal, self.phase = str(error), "ended"

    def _main(self) -> None:
        job, world = self.job, self.job.world
        resume = job.resume and job.resume.steering
        try:
            where = job.replaying if job.replays else {"folder": world.folder, "node": job.nodes[self.rank]}
            self.steering = livesteer.attach(self.comm, resume=resume, **where)
        except UsageError as error:
            job.refusal, self.phase = str(error), "ended"
            return
        self.phase = "stepping"
        self.declare()
        start = job.resume.states if job.resume else range(PATCHES)
        self.states = {patch: start[patch] for patch in self._mine(self.step + 1)}
        while self.step < job.last_step:
            self.step = self.shape.step_after(self.step)
            self._advance()
        self._checkpoint(job.around_closing)
        self.phase = "closing"
        self.before_closing()
        began = self._ending_at or self.process.time()
        self.closing_effects = self.steering.close()
        self._checkpoint(job.around_closing)
        self.phase, self.closing_s = "ended", self.process.time() - began

    def _advance(self) -> None:
        job, shape, step = self.job, self.shape, self.step
        self.process.sleep(shape.step_s * self._random.uniform(1 - shape.unevenness, 1))
        if shape.reduces:
            job.in_transit.update({(step, patch): state for patch, state in self.states.items()})
            if self.steering.agree(step + self.rank) != step:
                self.process.scheduler.fail("reduction", f"rank {self.rank} got another minimum at step {step}")
            self.states = {patch: job.in_transit.pop((step, patch)) for patch in self._mine(step)}
        self.between_steps()
        if self._is_last():
            self.phase, self._ending_at = "ending", self.process.time()
            self.steering.apply(step, last=True)
        else:
            self.steering.apply(step)
        self._show()
        self.steering.publish(step, step / 10)
        if step and not step % (shape.checkpoint_every * shape.stride):
            self._checkpoint(job.checkpoints)

    def _is_last(self) -> bool:
        return self.names_last and self.step >= self.job.last_step

    def _mine(self, step: int) -> list[int]:
        return [patch for patch, owner in enumerate(self.job.owners(step)) if owner == self.rank]

    def _show(self) -> None:
        patches, mesh = list(self.states), self.mesh
        if patches != self._laid_out:
            self._laid_out = patches
            corners = np.array([(patch * SIDE, 0) for patch in patches], int)
            mesh.set_layout([0] * len(patches), corners, corners + SIDE)
        old = self._level
        self._level = level = (self.steering.empty if self.shape.lends else np.empty)((len(patches), SIDE, SIDE))
        level.T[...] = [shown(state, self.step) for state in self.states.values()]
        if self.shape.lends and old is not None:
            self.steering.release(old)

    def _checkpoint(self, kept: list[Checkpoint]) -> None:
        job = self.job
        try:
            data = self.steering.checkpoint()
        except UsageError as error:
            if job is job.world.job or "taken the run over" not in str(error):
                raise
            return
        key = self.step, self.phase if kept is job.around_closing else ""
        draft = job.drafts.setdefault(key, Checkpoint(self.step, data, list(self.applied)))
        if not self.rank and self.may_track:
            draft.steering = data
        elif data != draft.steering and not self.may_track:
            self.process.scheduler.fail("checkpoint", f"ranks' checkpoints differ at step {self.step}")
        draft.states.update(self.states)
        draft.ranks += 1
        if draft.ranks == len(job.ranks):
            kept.append(job.drafts.pop(key))


class Knobbed(Toy):
    """With parameters too, whose built-in command needs no collective of its own."""

    def declare(self) -> None:
        super().declare()
        self.steering.parameters("knobs", gain=livesteer.Param(1.0))


class InPlace(Toy):
    """It spoils its array late in each step, and patches take new rows whenever any of them moves."""

    def declare(self) -> None:
        super().declare()
        self._level = self.steering.share(np.zeros((PATCHES, SIDE, SIDE)))

    def _advance(self) -> None:
        self.process.sleep(self.shape.step_s * self._random.uniform(0, 0.3))
        self.steering.writing()
        self._level[...] = -1
        super()._advance()

    def _show(self) -> None:
        patches = list(self.states)
        if patches != self._laid_out:
            self._laid_out, self._rows = patches, self._random.sample(range(PATCHES), len(patches))
            corners = np.array([(patch * SIDE, 0) for patch in patches], int)
            self.mesh.set_layout([0] * len(patches), corners, corners + SIDE, self._rows)
        self.steering.writing()  # the last commands come after the last step's frame
        self._level.T[..., self._rows] = [shown(state, self.step) for state in self.states.values()]


class Lazy(Toy):
    """It lays out and fills its arrays only if the library is `looking`."""

    def between_steps(self) -> None:
        self.looking = self._is_last() or self.steering.looking

    def before_closing(self) -> None:
        self._show()

    def _show(self) -> None:
        if self.looking or self.phase == "closing":
            super()._show()
