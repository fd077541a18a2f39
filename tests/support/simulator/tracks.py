"""The helpers that tests/simulator/test_tracks.py shares with other tests."""

from __future__ import annotations

import math
from functools import cache
from random import Random

import numpy as np

from tests.simulator.toy import Toy

ROOTS, SIDE = (6, 2), 4
SHAPE = (19, 70)
ORDERS = {
    "peak": ("h", "max", {}),
    "low": ("2 * h", "min", {}),
    "arrival": ("h > 7", "first", {}),
    "wet": ("h > 4", "duration", {}),
    "fine": ("h", "max", {"min_level": 1}),
}


@cache
def cells(step, level):
    """Few distinct values, so that there are many ties. Some are NaN now and then, and a corner always."""
    values = np.random.default_rng([step, level]).integers(-1, 9, np.array(ROOTS[::-1]) * SIDE << level) * 1.0
    values[values < 0] = values[:2, :2] = np.nan
    return values


@cache
def refined(step):
    return np.random.default_rng(step // 3).random(ROOTS[::-1]) < [0.5, 0.5, 0.5, 0.5, 0.5, 0]


def window(step, shape, min_level=0):
    rows, columns = np.ix_(*[(np.arange(n) + 0.5) / n * count for n, count in zip(shape, ROOTS[::-1], strict=True)])
    at = [cells(step, it)[(rows * (SIDE << it)).astype(int), (columns * (SIDE << it)).astype(int)] for it in (0, 1)]
    fine = refined(step)[rows.astype(int), columns.astype(int)]
    return np.where(fine, at[1], np.nan if min_level else at[0]), fine | (not min_level)


def check(reply, left_out=()):
    assert reply.steps_missed == len(left_out) and reply.complete == (not left_out), reply.problem
    field, how, more = ORDERS[reply.name]
    steps = np.array([it for it in range(reply.since_step, reply.step + 1) if it not in left_out])
    if not len(steps):
        assert left_out and reply.mask.all()
        return
    values, sampled = map(np.array, zip(*[window(it, SHAPE, **more) for it in steps.tolist()], strict=True))
    values = {"h": values, "2 * h": 2 * values, "h > 7": values > 7, "h > 4": values > 4}[field]
    if how == "duration":
        elapsed = (steps / 10 - (steps - 1) / 10) * (steps > reply.since_step)
        expected = np.apply_along_axis(math.fsum, 0, values * elapsed[:, None, None])
    elif how == "first":
        expected = np.where(values.any(0), steps[values.argmax(0)] / 10, np.nan)
    else:
        expected = (np.fmax if how == "max" else np.fmin).reduce(values)
        when = np.where(np.isnan(expected), np.nan, steps[(values == expected).argmax(0)] / 10)
        np.testing.assert_array_equal(reply.when, when)
    np.testing.assert_array_equal(np.asarray(reply.value), expected)
    np.testing.assert_array_equal(reply.mask, ~sampled.any(0))


class Sea(Toy):
    """Its patches are refined and dealt out afresh every few steps. It binds them only if something is looking."""

    may_track = True
    nested = False
    broken = deleted = range(0)  # steps

    def declare(self):
        super().declare()
        self._declare_sea()

    def _declare_sea(self):
        shape = {"cells": np.multiply(ROOTS, SIDE).tolist(), "levels": 2, "nested": self.nested}
        self.sea = self.steering.mesh("sea", domain=(0, 0, *ROOTS), fields={"h": "m"}, time_unit="s", **shape)
        self.sea["h"] = self._fetch

    def _fetch(self):
        if self.step in self.broken:
            raise OSError("no array")
        return self._h

    def between_steps(self):
        if self.deleted and self.step == self.deleted.start:
            self.steering.delete("sea")
        if self.deleted and self.step == self.deleted.stop:
            self._declare_sea()
        if self.step in self.deleted or not (self._is_last() or self.steering.looking):
            return
        patches = []
        for (row, column), fine in np.ndenumerate(refined(self.step)):
            patches += [(0, column, row)] * int(self.nested or not fine)
            patches += [(1, 2 * column + x, 2 * row + y) for x, y in np.ndindex(2, 2) if fine]
        owners = Random(self.step // 2).choices(range(len(self.job.nodes)), k=len(patches))
        mine = np.array([it for it, owner in zip(patches, owners, strict=True) if owner == self.rank], int)
        mine = mine.reshape(-1, 3) * [1, SIDE, SIDE]
        self.sea.set_layout(mine[:, 0], mine[:, 1:], mine[:, 1:] + SIDE)
        blocks = [cells(self.step, level)[y : y + SIDE, x : x + SIDE] for level, x, y in mine.tolist()]
        self._h = np.array(blocks).reshape(-1, SIDE, SIDE)


class NestedSea(Sea):
    nested = True


class MeetingSea(Sea):
    """Its ranks meet at checkpoints, which so hold the tracks themselves."""

    def declare(self):
        super().declare()
        alone = self.steering.checkpoint
        self.steering.checkpoint = lambda: alone(together=True)


async def define(run, names=tuple(ORDERS)):
    await run.objects()
    sent = [run["sea"].track(it, *ORDERS[it][:2], shape=SHAPE, **ORDERS[it][2]) for it in names]
    return [(await (await it).wait()).step for it in sent]


def read(user, name, **options):
    return user.call(lambda run: run.tracked("sea", name, **options))


def begin(world, names=tuple(ORDERS)):
    world.boot()
    user = world.user("ada")
    steps = user.call(lambda run: define(run, names))
    assert [read(user, it).since_step for it in names] == steps
    return user


def overheads(world, user):
    return [(world.run(0.5), user.call(lambda run: run.status()).overhead)[1] for _ in range(40)]
