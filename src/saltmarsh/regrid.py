"""Splitting, merging and moving patches, in four rounds of messages whatever the number of ranks.

1. Neighbours swap priorities, so that the owners of four siblings judge their family alike.
2. One sum of histograms gives the priority above which splitting keeps the patch count nearest its target.
3. Neighbours swap each leaf's fate and next owner, so that each rank knows the new mesh around its old leaves.
4. Leaves travel, with their gauges and with what is known of their neighbours. They split or merge on arrival.

Rounds 1 and 2 see only the mesh and the water, never the owners, so the new mesh is the same for any placement.
"""

from __future__ import annotations

from dataclasses import dataclass

import numpy as np
from numba import njit

from saltmarsh.coast import BINS, Coast
from saltmarsh.comm import Communicator
from saltmarsh.gauges import GAUGE, Gauges
from saltmarsh.halo import Halo
from saltmarsh.patches import PATCH, Patches
from saltmarsh.placement import Curve
from saltmarsh.quadtree import FINEST, children, span

KEEP, SPLIT, MERGE = range(3)
HYSTERESIS = 16  # bins between the priorities that split and merge, so that no patch flickers
COMMANDED_GROWTH = 2  # refine commands may raise the count to this many times its target

_ENTRY = np.dtype([("key", "<i8"), ("level", "<i8"), ("fate", "<i8"), ("owner", "<i8")])


@dataclass(slots=True)
class Counts:
    """What this rank has done to the mesh so far."""

    splits: int = 0
    merges: int = 0
    moves: int = 0


@dataclass(slots=True)
class _Leaves:
    """Leaves on their way to one rank."""

    table: np.ndarray
    fate: np.ndarray
    values: np.ndarray
    known: np.ndarray
    gauges: np.ndarray

    @property
    def parts(self) -> tuple[np.ndarray, ...]:
        return self.table, self.fate, self.values, self.known, self.gauges

    def pack(self) -> np.ndarray:
        lengths = np.array([len(part) for part in self.parts])
        return np.concatenate([part.reshape(-1).view(np.uint8) for part in (lengths, *self.parts)])

    @classmethod
    def unpack(cls, message: np.ndarray, patch_shape: tuple[int, ...]) -> _Leaves:
        kinds = (PATCH, np.dtype(np.int64), np.dtype((np.float64, patch_shape)), _ENTRY, GAUGE)
        lengths = np.frombuffer(message, np.int64, len(kinds))
        parts, offset = [], lengths.nbytes
        for kind, length in zip(kinds, lengths, strict=True):
            parts.append(np.frombuffer(message, kind, length, offset))
            offset += parts[-1].nbytes
        return cls(*parts)


def at_or_above(histogram: np.ndarray) -> np.ndarray:
    """For each threshold from 0 to BINS, how many items reach it."""
    return np.append(np.cumsum(histogram[::-1])[::-1], 0)


@njit(cache=True)
def _resample(values: np.ndarray, plain: np.ndarray, parents: np.ndarray, siblings: np.ndarray) -> np.ndarray:
    """The values of the plain leaves, then of the parents' children, then of the siblings' parents.

    Children copy their parent's values, and a parent averages its children's.
    """
    _, fields, n, _ = values.shape
    first_merged = len(plain) + 4 * len(parents)
    out = np.empty((first_merged + len(siblings) // 4, fields, n, n))
    for field in range(fields):
        for index, leaf in enumerate(plain):
            for j in range(n):
                for i in range(n):
                    out[index, field, j, i] = values[leaf, field, j, i]
        for index in range(4 * len(parents)):
            parent, child = values[parents[index >> 2], field], out[len(plain) + index, field]
            bottom, left = (index >> 1 & 1) * n // 2, (index & 1) * n // 2
            for j in range(n):
                coarse = parent[bottom + (j >> 1), left:]
                for i in range(n // 2):
                    child[j, 2 * i] = child[j, 2 * i + 1] = coarse[i]
        for index, leaf in enumerate(siblings):
            parent, child = out[first_merged + (index >> 2), field], values[leaf, field]
            bottom, left = (index >> 1 & 1) * n // 2, (index & 1) * n // 2
            for j in range(n // 2):
                coarse, lower, upper = parent[bottom + j, left:], child[2 * j], child[2 * j + 1]
                for i in range(n // 2):
                    coarse[i] = ((lower[2 * i] + lower[2 * i + 1]) + (upper[2 * i] + upper[2 * i + 1])) * 0.25
    return out


def _children(parents: np.ndarray) -> np.ndarray:
    young = np.repeat(parents, 4)
    young["key"], young["level"] = children(parents["key"], parents["level"])
    return young


def _parents(siblings: np.ndarray) -> np.ndarray:
    parents = siblings[::4].copy()
    parents["level"] -= 1
    for hold in ("floor", "until", "built"):
        parents[hold] = siblings[hold].reshape(-1, 4).max(axis=1)
    return parents


def _next_leaves(known: np.ndarray) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """The sorted keys, levels and owners of the leaves that these old ones become."""
    key, level, fate, owner = (known[name] for name in _ENTRY.names or ())
    level = level - (fate == MERGE)
    split = fate == SPLIT
    young_key, young_level = children(key[split], level[split])
    key, first = np.unique(np.concatenate(((key & -span(level))[~split], young_key)), return_index=True)
    level = np.concatenate((level[~split], young_level))
    return key, level[first], np.concatenate((owner[~split], np.repeat(owner[split], 4)))[first]


class Mesh:
    """One rank's part of the adaptive mesh: its patches, the halo around them and the gauges on them."""

    def __init__(
        self, comm: Communicator, coast: Coast, placement: Curve, halo: Halo, patches: Patches, gauges: Gauges
    ) -> None:
        self._comm = comm
        self._coast = coast
        self._placement = placement
        self._regrids = 0
        self.halo = halo
        self.patches = patches
        self.gauges = gauges
        self.counts = Counts()
        halo.plan_ghosts(patches.row)

    def regrid(self, step: int, target: int, move_fraction: float) -> None:
        """Adapt the mesh by at most one level anywhere, and move about this fraction of it. Collective."""
        halo, rank = self.halo, self._comm.rank
        self._regrids += 1
        giver, taker = self._placement.partners(self._regrids)
        givers = [giver] if move_fraction and taker != rank else []
        takers = [taker] if givers else []

        table = self.patches.table
        expired = table["until"] <= step
        table["floor"][expired] = table["until"][expired] = 0
        shore = self.patches.shore
        priority = self._coast.priority(self.patches.key, self.patches.level, shore, step)
        held = (table["floor"] >= table["level"]) & ~expired | self.patches.earthworks
        opinion = np.zeros(len(halo.key), np.int64)
        opinion[halo.mine] = np.where(held, BINS - 1, priority) * 2 + shore
        loads = halo.share(opinion, dict.fromkeys(givers, len(table)), takers)

        fate, owner, total = self._decide(step, target, priority, opinion)
        if takers and len(table):
            quota = self._placement.quota(move_fraction, total, len(table), loads[taker], self._regrids)
            keenest = halo.mine[self._placement.keenest(self.patches.key, self._regrids)]
            owner[keenest[fate[keenest] != MERGE][:quota]] = taker
        verdict = owner * 4 + fate
        halo.share(verdict, {}, [])
        self._migrate(verdict & 3, verdict >> 2, givers, takers)

    def _families(self, step: int, opinion: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """The sets (n, 4) of sibling leaves in the halo's table, and the priority of keeping each apart."""
        key, level = self.halo.key, self.halo.level
        eldest, size = key[:-3], span(level[:-3])
        whole = (level[:-3] > 0) & (eldest % (4 * size) == 0) & (key[3:] == eldest + 3 * size)
        family = np.flatnonzero(whole)[:, None] + np.arange(4)
        family = family[(level[family] == level[family[:, :1]]).all(axis=1)]
        first = family[:, 0]
        parent = self._coast.priority(key[first], level[first] - 1, (opinion[family] & 1).any(axis=1), step)
        return family, np.maximum(parent, opinion[family].max(axis=1) >> 1)

    def _decide(
        self, step: int, target: int, priority: np.ndarray, opinion: np.ndarray
    ) -> tuple[np.ndarray, np.ndarray, int]:
        """The fate and next owner of this rank's leaves, as columns of the halo's table; and the global count."""
        halo, table = self.halo, self.patches.table
        family, apart = self._families(step, opinion)
        commanded = table["floor"] > table["level"]
        optional = ~commanded & (table["level"] < FINEST)
        votes = (priority[commanded], priority[optional], apart[halo.owner[family[:, 0]] == self._comm.rank])
        tally = np.concatenate([*(np.bincount(vote, minlength=BINS) for vote in votes), [len(table)]], dtype=np.int32)
        self._comm.sum(tally)
        total = int(tally[-1])
        ordered, splits, families = (at_or_above(histogram) for histogram in tally[:-1].reshape(3, BINS))

        granted = int(np.argmax(3 * ordered <= max(COMMANDED_GROWTH * target - total, 0)))
        merges = families[0] - families[np.maximum(np.arange(BINS + 1) - HYSTERESIS, 0)]
        threshold = int(np.argmin(np.abs(total + 3 * (ordered[granted] + splits - merges) - target)))

        fate, owner = np.full(len(halo.key), KEEP), halo.owner.copy()
        fate[halo.mine[commanded & (priority >= granted) | optional & (priority >= threshold)]] = SPLIT
        merging = family[apart < threshold - HYSTERESIS]
        fate[merging] = MERGE
        owner[merging] = owner[merging[:, :1]]
        return fate, owner, total

    def _migrate(self, fate: np.ndarray, owner: np.ndarray, givers: list[int], takers: list[int]) -> None:
        halo, patches, gauges, rank = self.halo, self.patches, self.gauges, self._comm.rank
        known = np.column_stack((halo.key, halo.level, fate, owner)).view(_ENTRY).ravel()
        own_fate, bound_for = fate[halo.mine], owner[halo.mine]

        def leaves_for(which: np.ndarray, entries: np.ndarray, to: int) -> _Leaves:
            their_gauges = gauges.table[bound_for[gauges.patch] == to]
            return _Leaves(patches.table[which], own_fate[which], patches.read(which), entries, their_gauges)

        sends = {}
        for to in {*takers, *bound_for[bound_for != rank].tolist()}:
            entries = known[halo.around((halo.owner == rank) & (owner == to))]
            sends[to] = leaves_for(bound_for == to, entries, to).pack()
        received = self._comm.exchange(sends, {*givers, *halo.owner[owner == rank].tolist()} - {rank})

        staying = leaves_for((bound_for == rank) & (own_fate != KEEP), known, rank)
        arrived = [staying, *(_Leaves.unpack(message, staying.values.shape[1:]) for message in received.values())]
        here = _Leaves(*(np.concatenate(parts) for parts in zip(*(each.parts for each in arrived), strict=True)))
        order = np.argsort(here.table["key"])
        plain, parents, siblings = (order[here.fate[order] == each] for each in (KEEP, SPLIT, MERGE))
        self.counts.splits += len(parents)
        self.counts.merges += len(siblings) // 4
        self.counts.moves += int((bound_for != rank).sum())
        kept = (bound_for == rank) & (own_fate == KEEP)
        if len(here.table) or not kept.all():
            tables = here.table[plain], _children(here.table[parents]), _parents(here.table[siblings])
            patches.replace(kept, np.concatenate(tables), _resample(here.values, plain, parents, siblings))
            gauges.settle(here.gauges)
        self.halo = Halo(patches.grid, self._comm, *_next_leaves(here.known))
        self.halo.plan_ghosts(patches.row)
