"""What the clients ask, and when. A seed fixes the whole schedule before the first request is sent.

Each client sends bursts at Poisson times. Most requests fall near a few hot places, and no region repeats.

Two choices make commands checkable with no replay. A write to `inflow` covers whole blocks of a `Lattice`, whose
edges are edges of the coarsest cells, so no split or merge blurs it. Every command carries a random `mark` among its
arguments, by which it is found in the log. Written values are multiples of 2**-30, so their sums are exact.
"""

from __future__ import annotations

from typing import Any

import numpy as np
from msgspec import Struct

Box = tuple[float, float, float, float]

QUERY_SHARES = {
    "standard": {"window": 0.3, "line": 0.2, "max": 0.2, "layout": 0.1, "probe": 0.2},
    "costly": {"window": 0.5, "min": 0.3, "layout": 0.2},
}
COMMAND_SHARES = {"add": 0.5, "set": 0.25, "breach": 0.15, "refine": 0.1}
STORM_SHARES = {"add": 0.7, "set": 0.3}
BUSY_SHARES = {"add": 0.4, "set": 0.2, "breach": 0.1, "refine": 0.15, "reset": 0.15}  # in the mix "commands"
MIXES = ("standard", "storm", "costly", "runaway", "large", "commands", "subscriptions")
FOLLOWED_SHAPE = (40, 64)
LARGE_SHAPE, LARGE_SHARE = (768, 1024), 0.02  # of the windows in the mix "large", which is otherwise the standard one
STORM_RATE = 2000.0
BURST_MEAN, BURST_MAX, BURST_GAP_S = 4, 16, 0.002
HOT_PLACES, HOT_SHARE, WHOLE_SHARE = 5, 0.8, 0.1
LAYOUT_LIMIT = 4000


class Load(Struct, frozen=True):
    seed: int
    duration_s: float = 10.0
    warm_up_s: float = 1.0  # sent first and checked, but left out of the waits
    rate: float = 400.0
    clients: int = 40
    command_rate: float = 4.0
    mix: str = "standard"
    runaway_rate: float = 4000.0
    witness: bool = False  # sample only fields whose values can be foreseen with no replay
    timeout_s: float = 5.0
    processes: int = 4
    exact: bool = True  # senders spin until a request is due, since timers are good only to a millisecond
    refine: bool = True  # whether some commands refine, which causes work in the solver
    solver: str = "saltmarsh"  # or "stencil": examples/stencil.py, which has one field
    reach: float = 1.0  # scales the commands' boxes; at 9 they cover whole ranks of a small run, as in a large one

    @property
    def mesh(self) -> str:
        return "plate" if self.solver == "stencil" else "water"

    @property
    def runaway(self) -> int | None:
        """The number of the extra client that floods the run."""
        return self.clients if self.mix == "runaway" else None


class Grid(Struct, frozen=True):
    """The mesh's extent, and its cells at level 0."""

    domain: Box
    cells: tuple[int, int]

    def box(self, fractions: Any) -> Box:
        x0, y0, x1, y1 = self.domain
        return tuple((np.asarray(fractions) * ([x1 - x0, y1 - y0] * 2) + [x0, y0] * 2).tolist())


class Lattice:
    """At most 128 blocks each way, each a whole number of level-0 cells."""

    def __init__(self, grid: Grid) -> None:
        self.edges = []
        for low, high, cells in zip(grid.domain[:2], grid.domain[2:], grid.cells, strict=True):
            marks = np.append(np.arange(0, cells, -(-cells // 128)), cells)
            self.edges.append(low + marks * ((high - low) / cells))
        self.shape = (len(self.edges[1]) - 1, len(self.edges[0]) - 1)

    def block(self, axis: int, at: Any) -> np.ndarray:
        edges = self.edges[axis]
        return np.clip(np.searchsorted(edges, at, "right") - 1, 0, len(edges) - 2)

    def around(self, box: Box) -> Box:
        """The smallest box of whole blocks that holds `box`."""
        (i0, i1), (j0, j1) = self.block(0, box[::2]), self.block(1, box[1::2])
        x, y = self.edges
        return float(x[i0]), float(y[j0]), float(x[i1 + 1]), float(y[j1 + 1])


class Question(Struct, frozen=True, array_like=True):
    kind: str
    field: str
    box: Box  # a line runs from its first corner to its second; a probe is at its first
    shape: tuple[int, ...] = ()  # of a window (rows, columns), a line (samples,) or a layout (limit,)
    whole: bool = False

    @property
    def large(self) -> bool:
        """Whether its reply is several MB."""
        return self.kind == "window" and self.shape[1] > LARGE_SHAPE[1] / 2


class Action(Struct, frozen=True, array_like=True):
    kind: str
    box: Box
    mark: float  # the value written, or the left edge of a region that is refined or reset


class Schedule:
    """One client's requests."""

    def __init__(self, load: Load, grid: Grid, client: int) -> None:
        self.load, self.grid, self.lattice = load, grid, Lattice(grid)
        self.floods = client == load.runaway
        self.places = np.random.default_rng([load.seed, 0]).uniform(0.15, 0.85, (HOT_PLACES, 2))
        self.random = np.random.default_rng([load.seed, 1, client])

    def requests(self) -> list[tuple[float, Question | Action]]:
        """(seconds from the start, request), in order of time."""
        load = self.load
        rate = load.runaway_rate if self.floods else load.rate / load.clients
        timed: list[tuple[float, Question | Action]] = [(at, self._question()) for at in self._bursts(rate)]
        if not self.floods:  # in pairs on average, so that one client has several commands in flight
            timed += [(at, self._order()) for at in self._bursts(load.command_rate / load.clients, mean=2)]
        return sorted(timed, key=lambda pair: pair[0])

    def followed(self) -> Question:
        """The small window that this client subscribes to, in the mix "subscriptions"."""
        box = self._box(0.03, 0.06)
        return Question("window", self._field("window", box, False), box, FOLLOWED_SHAPE)

    def _bursts(self, rate: float, mean: int = BURST_MEAN) -> list[float]:
        span = self.load.warm_up_s + self.load.duration_s
        left, times = int(rate * span + self.random.random()), []
        while left:
            size = min(int(self.random.geometric(1 / mean)), BURST_MAX, left)
            burst = self.random.uniform(0, span) + np.cumsum(self.random.exponential(BURST_GAP_S, size))
            times += (burst % span).tolist()
            left -= size
        return times

    def _pick(self, shares: dict[str, float]) -> str:
        return list(shares)[int(np.searchsorted(np.cumsum(list(shares.values()))[:-1], self.random.random()))]

    def _box(self, smallest: float, largest: float) -> Box:
        random = self.random
        if random.random() < HOT_SHARE:  # each hot place draws half as much as the one before
            centre = self.places[(random.geometric(0.5) - 1) % HOT_PLACES] + random.normal(0, 0.02, 2)
        else:
            centre = random.random(2)
        half = np.exp(random.uniform(np.log(smallest), np.log(largest))) * random.uniform(0.45, 0.55, 2)
        margin = half + random.uniform(1e-4, 2e-4, 2)
        centre = np.clip(centre, margin, 1 - margin)
        return self.grid.box(np.concatenate([centre - half, centre + half]))

    def _question(self) -> Question:
        random = self.random
        costly = self.floods or self.load.mix == "costly"
        kind = self._pick(QUERY_SHARES["costly" if costly else "standard"])
        # A probe has no extent, so the other kinds make up the tenth that spans the domain.
        whole = costly or (kind != "probe" and random.random() < WHOLE_SHARE / 0.8)
        # The inset keeps samples off cell edges, where either neighbour would be a fair answer.
        inset = random.uniform(1e-8, 1e-7, 4) * [1, 1, -1, -1] + [0, 0, 1, 1]
        box = self.grid.box(inset) if whole else self._box(0.03, 0.3)
        shape: tuple[int, ...] = ()
        if kind == "window":
            rows, columns = (640, 1024) if self.load.mix == "costly" else (200, 320)
            if self.load.mix == "large" and random.random() < LARGE_SHARE:
                rows, columns = LARGE_SHAPE
            shape = (rows - int(random.integers(8)), columns - int(random.integers(8)))
        elif kind == "line":
            shape = (800,)
            box = box if random.random() < 0.5 else (box[0], box[3], box[2], box[1])
        elif kind == "layout":
            shape = (LAYOUT_LIMIT,)
        return Question(kind, self._field(kind, box, costly), box, shape, whole)

    def _field(self, kind: str, box: Box, costly: bool) -> str:
        if kind == "layout":
            return ""
        if self.load.solver == "stencil":
            return "temperature"
        extreme = kind in ("max", "min")
        if self.load.witness and not extreme:
            return "age" if self.random.random() < 0.7 else "inflow"
        # A maximum of `age` scans every cell of its region, so only the smallest tenth of regions get one.
        if self.load.witness and box[2] - box[0] < 0.038 * (self.grid.domain[2] - self.grid.domain[0]):
            return "age"
        if extreme or costly:
            return "speed"
        return "level" if self.random.random() < 0.9 else "inflow"

    def _order(self) -> Action:
        kind = self._pick({"storm": STORM_SHARES, "commands": BUSY_SHARES}.get(self.load.mix, COMMAND_SHARES))
        if kind == "refine" and not (self.load.refine and self.load.solver == "saltmarsh"):
            return self._order()
        if kind in ("refine", "reset"):
            box = self._box(0.01 * self.load.reach, 0.02 * self.load.reach)
            return Action(kind, box, box[0])
        source = (1, 20) if self.load.solver == "stencil" else (100, 400)
        low, high = {"add": (-10, 25), "set": (0, 50), "breach": source}[kind]
        mark = int(self.random.integers(low << 30, high << 30)) / 2**30
        return Action(kind, self.lattice.around(self._box(0.02 * self.load.reach, 0.1 * self.load.reach)), mark)


def sample_points(question: Question) -> tuple[np.ndarray, np.ndarray]:
    """x and y of a window's, line's or probe's samples. They broadcast to the answer's shape."""
    x0, y0, x1, y1 = question.box
    if question.kind == "window":
        rows, columns = question.shape
        x = x0 + (np.arange(columns) + 0.5) * ((x1 - x0) / columns)
        y = y0 + (np.arange(rows) + 0.5) * ((y1 - y0) / rows)
        return x[None, :], y[:, None]
    samples = question.shape[0] if question.kind == "line" else 1
    return np.linspace(x0, x1, samples), np.linspace(y0, y1, samples)
