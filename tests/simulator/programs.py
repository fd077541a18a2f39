"""Generated solver programs. A `Program` is one solver's habits, and `Solver` runs them on any number of ranks.

Every command, effect and step feeds into the state, so one that is missing, repeated or out of place changes all that
follows. No number depends on which rank holds what. The solver uses only the library's public calls, so it also runs
on the plain stand-in of reference.py.
"""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass
from random import Random
from typing import Any, Literal

import numpy as np

import livesteer
from tests.simulator.toy import MODULUS, PATCHES, stirred

FLOATS = 5
PLANNED = "as planned"  # is in every error that a program raises on purpose
State = dict[Any, Any]  # by name, or for a cell or point by field and place
Exchange = Callable[[State], State]  # Collective. Gives every rank what all of them have put in.


@dataclass(frozen=True)
class Program:
    agrees: bool
    lazy: bool  # It brings its layout up to date only when the library is looking.
    lends: bool
    as_list: bool  # The fields of "row" are lists of patches instead of stacks.
    hears_edits: bool  # It has an `on_edit`, which refuses to have the bed written at some steps.
    move_every: int
    spare_draw: int  # Nothing reads it. It is drawn so that each seed keeps its program.
    regrids_fail: bool  # Its reaction raises now and then, and it catches that.
    renew_every: int  # steps between replacements of "tally" and "pond"; 0 for none
    renews_after_apply: bool
    gap_steps: int  # for which they are gone
    clears_at_start: bool  # Its first start deletes them before it declares them.
    hears_closing: bool  # It acts on what `close()` returns, which a `with` block can't.

    @classmethod
    def draw(cls, random: Random) -> Program:
        def chance(share: float) -> bool:
            return random.random() < share

        agrees = chance(0.7)
        return cls(
            agrees=agrees,
            lazy=agrees and chance(0.4),
            lends=chance(0.4),
            as_list=chance(0.3),
            hears_edits=chance(0.4),
            move_every=random.choice((1, 3, 1000)),
            spare_draw=random.choice((1, 2)),
            regrids_fail=chance(0.3),
            renew_every=random.choice((0, 5, 13)),
            renews_after_apply=chance(0.5),
            gap_steps=random.choice((0, 0, 2)),
            clears_at_start=chance(0.3),
            hears_closing=chance(0.7),
        )

    def solver(self, *arguments: Any, form: str = "three calls") -> Solver:
        return Solver(self, *arguments)


def first_state() -> State:
    cells = {(field, patch): patch for field in ("level", "bed") for patch in range(PATCHES)}
    numbers = {"steps": 0, "time": 0.0, "dt": 1, "mixed": 0, "regrids": 0, "renewals": 0, "gone_steps": 0, "depth": 0}
    return numbers | cells | {("mass", it): it for it in range(FLOATS)}


class Solver:
    """One rank. It has a mesh "row", points "floats" and parameters "knobs" for good, and "tally" and "pond" at times.

    Only the ranks that hold a part of "floats" or "pond" declare them.
    """

    def __init__(self, program: Program, steering: Any, rank: int, size: int, exchange: Exchange, saved: State) -> None:
        self.program = program
        self.steering = steering
        self._rank = rank
        self._size = size
        self._exchange = exchange
        self.steps = saved["steps"]
        self.time = saved["time"]
        self._dt = saved["dt"]
        self._mixed = saved["mixed"]
        self._regrids = saved["regrids"]
        self._renewals = saved["renewals"]
        self._gone_steps = saved["gone_steps"]
        self._fields: dict[str, np.ndarray] = {}
        self._declare_row(saved)
        self._declare_floats(saved)
        self._declare_knobs()
        steering.react("regrid", self._regrid)
        if program.clears_at_start and steering.step < 0:
            self._delete_passing()
        if not self._gone_steps:
            self._declare_passing(saved.get("depth", 0))

    def advance(self) -> None:
        program, fields = self.program, self._fields
        self.steps += 1
        self.time += self._dt / 8
        forcing = self._knobs["gain"] + int(self._knobs["tide"]) + self._dt + self._mixed
        self._replace("level", (3 * fields["level"] + fields["bed"] + forcing) % MODULUS)
        self._mass = (5 * self._mass + forcing) % MODULUS
        if self.steps % program.move_every == 0:
            self._move_patches()
        if not program.renews_after_apply:
            self._age()

    def boundary(self, step: int, last: bool) -> None:
        """It works both between `apply` and `publish` and after them, on things that commands change."""
        steering, program = self.steering, self.program
        if program.agrees:
            steering.agree(1.0)
        if not program.lazy or last or steering.looking:
            self._lay_out()
        self._respond(self._catching(lambda: steering.apply(step, self.time, last=last)))
        self._mix(self._knobs["gain"])
        if program.renews_after_apply:
            self._age()
        steering.publish(step, self.time)
        self._mix(self._knobs["gain"] + (0 if self._gone_steps else self._tally["count"]))

    def end(self) -> None:
        self._lay_out()
        if self.program.hears_closing:
            self._respond(self._catching(self.steering.close))
        else:
            self._catching(lambda: self.steering.__exit__(None, None, None))

    def state(self) -> State:
        """This rank's share. Whatever two ranks both list must be alike."""
        state: State = {"steps": self.steps, "time": self.time, "dt": self._dt, "mixed": self._mixed}
        state |= {"regrids": self._regrids, "renewals": self._renewals, "gone_steps": self._gone_steps}
        state |= self._cells() | {("mass", id): mass for id, mass in zip(self._ids, self._mass.tolist(), strict=True)}
        state["gain"] = self._knobs["gain"]
        state["tide"] = self._knobs["tide"]
        if not self._gone_steps:
            state["count"] = self._tally["count"]
            state["rain"] = self._tally["rain"]
            if self._holds_pond():
                state["depth"] = self._depth.item()
        return state

    def _catching(self, call: Callable[[], Any]) -> frozenset[str]:
        try:
            return call() or frozenset()
        except (RuntimeError, livesteer.UsageError) as error:
            if PLANNED not in str(error) or "skip" in str(error):
                raise
            self._mix(1)
            return frozenset()

    def _respond(self, effects: frozenset[str]) -> None:
        for effect in sorted(effects):
            self._mix(sum(effect.encode()))
        if "dt" in effects:
            self._dt = 1 + self._knobs["gain"] % 3
        if "renew" in effects:
            self._renew()

    def _mix(self, number: float) -> None:
        self._mixed = stirred(self._mixed, int(number))

    # The mesh, whose patches move between ranks.

    def _declare_row(self, saved: State) -> None:
        fields = {
            "level": livesteer.Field("m", writable=True),
            "bed": livesteer.Field("m", static=True, effects=("dt",)),
        }
        row = self._row = self.steering.mesh("row", domain=(0, 0, PATCHES, 1), cells=(PATCHES, 1), fields=fields)
        self._take_patches(saved)
        self._lay_out()
        row["level"] = lambda: self._shown("level")
        self._declare_stirring(row)
        row.command(self._stir, name="refine", effects=("regrid",), cost_s=0.01)
        row.command(self._stumble, name="stumble", cost_s=0.01)
        if self.program.hears_edits:
            row.on_edit = self._hear_edit

    def _declare_stirring(self, row: Any) -> None:
        row.command(self._stir, name="stir", cost_s=0.01)
        row.command(self._stir, name="stir_if_fit", check=self._check_fit, cost_s=0.01)

    def _shown(self, field: str) -> Any:
        return list(self._fields[field]) if self.program.as_list else self._fields[field]

    def _replace(self, field: str, values: np.ndarray) -> None:
        lends = self.program.lends and not self.program.as_list
        old = self._fields.get(field)
        self._fields[field] = (self.steering.empty if lends else np.empty)(values.shape)
        self._fields[field][...] = values
        if lends and old is not None:
            self.steering.release(old)

    def _cells(self) -> State:
        return {
            (field, patch): value
            for field, array in self._fields.items()
            for patch, value in zip(self._patches, array.ravel().tolist(), strict=True)
        }

    def _take_patches(self, cells: State) -> None:
        era = self.steps // self.program.move_every + 1000 * self._regrids
        owners = Random(era).choices(range(self._size), k=PATCHES)
        self._patches = [patch for patch, owner in enumerate(owners) if owner == self._rank]
        for field in ("level", "bed"):
            self._replace(field, np.array([cells[field, it] for it in self._patches], float).reshape(-1, 1, 1))
        self._row["bed"] = self._shown("bed")
        self._is_laid_out = False

    def _move_patches(self) -> None:
        self._take_patches(self._exchange(self._cells()))

    def _lay_out(self) -> None:
        if not self._is_laid_out:
            corners = np.array([(patch, 0) for patch in self._patches], int).reshape(-1, 2)
            self._row.set_layout([0] * len(corners), corners, corners + 1)
            self._is_laid_out = True

    def _regrid(self) -> None:
        self._regrids += 1
        self._move_patches()
        self._lay_out()
        if self.program.regrids_fail and self._regrids % 3 == 0 and 0 in self._patches:
            raise RuntimeError(f"the regrid fails {PLANNED}")

    def _hear_edit(self, field: str, rows: Any) -> None:
        if field == "bed" and self.steps % 3 == 0:
            raise RuntimeError(f"the bed is busy {PLANNED}")

    def _stir(self, target: Any, number: int, patch: int) -> None:
        number += self.steering.index + self.steering.step
        for cells in target.edit("level"):
            cells[...] = (31 * cells + number) % MODULUS

    def _is_odd(self, patch: int) -> bool:
        """False on the ranks that lack the patch."""
        return bool(self._cells().get(("level", patch), 0) % 2)

    def _check_fit(self, target: Any, number: int, patch: int) -> None:
        if self._is_odd(patch):
            raise ValueError(f"patch {patch} refuses {PLANNED}")

    def _stumble(self, target: Any, number: int, patch: int, how: Literal["at once", "after", "if odd"]) -> None:
        if how != "at once":
            self._stir(target, number, patch)
        if how != "if odd" or self._is_odd(patch):
            raise RuntimeError(f"the handler fails {PLANNED}")

    # The other objects.

    def _declare_floats(self, saved: State) -> None:
        self._ids = [it for it in range(FLOATS) if it % max(self._size - 1, 1) == self._rank]
        self._mass = np.array([saved["mass", it] for it in self._ids], float)
        if self._ids:
            floats = self.steering.points(
                "floats", domain=(0, 0, PATCHES, 1), fields={"mass": livesteer.Field("kg", writable=True)}
            )
            floats.set_rows(self._ids, [(it + 0.5, 0.5) for it in self._ids])
            floats["mass"] = lambda: self._mass

    def _declare_knobs(self) -> None:
        knobs = self._knobs = self.steering.parameters(
            "knobs", effects=("dt",), gain=livesteer.Param(0), tide=livesteer.Param(0.0)
        )
        knobs.command(lambda target: None, name="renew_later", effects=("renew",), cost_s=0.01)
        knobs.command(lambda target: self._renew(), name="renew_now", cost_s=0.01)

    def _holds_pond(self) -> bool:
        return self._renewals % self._size == self._rank

    def _declare_passing(self, depth: float) -> None:
        self._tally = self.steering.parameters("tally", count=livesteer.Param(0), rain=livesteer.Param(0.0))
        self._tally.command(self._count, name="count", check=self._check_count, cost_s=0.01)
        if self._holds_pond():
            self._depth = np.full((1, 1, 1), float(depth))
            pond = self.steering.mesh(
                "pond", domain=(0, 0, 1, 1), cells=(1, 1), fields={"depth": livesteer.Field("m", writable=True)}
            )
            pond.set_layout([0], [(0, 0)], [(1, 1)])
            pond["depth"] = lambda array=self._depth: array

    def _delete_passing(self) -> None:
        self.steering.delete("tally")
        self.steering.delete("pond")

    def _renew(self) -> None:
        """What the two held goes into the lasting state."""
        if self._gone_steps:
            return
        depths = self._exchange({"depth": self._depth.item()} if self._holds_pond() else {})
        self._mix(self._tally["count"] + depths["depth"])
        self._delete_passing()
        self._renewals += 1
        self._gone_steps = self.program.gap_steps
        if not self._gone_steps:
            self._declare_passing(0)

    def _age(self) -> None:
        if self._gone_steps:
            self._gone_steps -= 1
            if not self._gone_steps:
                self._declare_passing(0)
        elif self.program.renew_every and self.steps % self.program.renew_every == 0:
            self._renew()

    def _check_count(self, target: Any, number: int) -> None:
        if self._rank == 0 and (target["count"] + number) % 4 == 0:
            raise ValueError(f"the tally refuses {PLANNED}")

    def _count(self, target: Any, number: int) -> None:
        target["count"] = stirred(target["count"], number + self.steering.index)
