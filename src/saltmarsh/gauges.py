"""Tide gauges. Each lives on the rank whose patch holds it, and records the level there at every step."""

from __future__ import annotations

import numpy as np

from saltmarsh.coast import REGIONS
from saltmarsh.options import GAUGES_MAX, RING_STEPS, Options
from saltmarsh.patches import Patches, digest
from saltmarsh.quadtree import DOMAIN, scramble

FIELDS = ("level", "peak", "peak_step", "since", "history")

# Step s is at history[s % RING_STEPS]. `since` is the step at which the gauge was created.
GAUGE = np.dtype(
    [
        ("id", "<i8"),
        ("position", "<f8", 2),
        *((name, "<f8") for name in FIELDS[:-1]),
        ("history", "<f8", RING_STEPS),
        ("read_at", "<i8"),
        ("earlier_peak", "<f8"),  # of the steps before `read_at`
        ("earlier_peak_step", "<f8"),
    ]
)


def new_gauges(ids: np.ndarray, positions: np.ndarray, step: int) -> np.ndarray:
    table = np.zeros(len(ids), GAUGE)
    table["id"], table["position"] = ids, positions
    table["peak"], table["since"], table["history"] = -np.inf, step, np.nan
    table["read_at"] = -1
    return table


def first_gauges(options: Options) -> np.ndarray:
    """The gauges that a run starts with: the even ones in the estuary, and the odd ones anywhere."""
    ids = np.arange(options.gauges)
    box = np.where(ids[:, None] % 2, DOMAIN, REGIONS["estuary"])
    where = scramble(np.arange(2 * len(ids)), options.seed).reshape(-1, 2)
    return new_gauges(ids, box[:, :2] + where * (box[:, 2:] - box[:, :2]), 0)


class Gauges:
    """This rank's gauges in `table`. `all_ids` is the same on every rank, so commands are checked alike."""

    def __init__(self, patches: Patches, candidates: np.ndarray, all_ids: set[int]) -> None:
        self._patches = patches
        self.all_ids = all_ids
        self.table, self.revision = candidates, 1
        self.settle(candidates)

    @property
    def ids(self) -> np.ndarray:
        return self.table["id"].copy()

    @property
    def positions(self) -> np.ndarray:
        return self.table["position"].copy()

    @property
    def columns(self) -> dict[str, np.ndarray]:
        return {name: self.table[name] for name in FIELDS}

    def settle(self, candidates: np.ndarray) -> None:
        """Keep the candidates that stand in this rank's patches, and find their cells."""
        patches = self._patches
        if len(candidates) or len(self.table):
            self.revision += 1
        if not len(candidates):
            self.table, self.patch = candidates, np.zeros(0, np.int64)
            return
        patch, cell = patches.grid.locate(patches.key, patches.level, candidates["position"].copy())
        here = patch >= 0
        self.table, self.patch = candidates[here], patch[here]
        self._cells = patches.row[self.patch], cell[here, 1], cell[here, 0]

    def record(self, step: int) -> None:
        """Read the level at a boundary. Reading again at the same step, after a late command, replaces the reading."""
        table = self.table
        if len(table):
            level = self._patches.fields["level"][self._cells]
            table["level"] = table["history"][:, step % RING_STEPS] = level
            first_reading = table["read_at"] != step
            table["read_at"] = step
            np.copyto(table["earlier_peak"], table["peak"], where=first_reading)
            np.copyto(table["earlier_peak_step"], table["peak_step"], where=first_reading)
            table["peak"] = np.maximum(level, table["earlier_peak"])
            table["peak_step"] = np.where(level > table["earlier_peak"], step, table["earlier_peak_step"])

    def check_new(self, position: tuple[float, ...], gauge: int) -> None:
        if len(position) != 2 or not all(DOMAIN[axis] <= position[axis] <= DOMAIN[axis + 2] for axis in (0, 1)):
            raise ValueError(f"a gauge must stand in the domain {DOMAIN}, not at {position}")
        if gauge in self.all_ids:
            raise ValueError(f"gauge {gauge} exists already; choose another id")
        if len(self.all_ids) >= GAUGES_MAX:
            raise ValueError(f"there are {GAUGES_MAX} gauges, which is the limit; delete one first")

    def create(self, position: tuple[float, ...], gauge: int, step: int) -> int:
        """Call on every rank. Returns 1 on the rank that got the gauge."""
        before = len(self.table)
        self.all_ids.add(gauge)
        self.settle(np.concatenate((self.table, new_gauges(np.array([gauge]), np.array([position]), step))))
        self.record(step)
        return len(self.table) - before

    def delete(self, gauge: int) -> int:
        """Call on every rank. Returns 1 on the rank that had the gauge."""
        before = len(self.table)
        self.all_ids.discard(gauge)
        self.settle(self.table[self.table["id"] != gauge])
        return before - len(self.table)

    def checksum(self) -> int:
        return sum(digest(self.table[index : index + 1].view(np.uint8)) for index in range(len(self.table)))
