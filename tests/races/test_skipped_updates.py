"""`skipped` counts updates that could have been had, whatever the steps' numbers."""

import asyncio
import itertools
import math

import pytest


@pytest.mark.parametrize("lane", ["", "boundary"])
@pytest.mark.parametrize(("stride", "every"), [(1, 1), (1, 3), (10, 1), (10, 15), (7, 21)])
def test_steps_that_never_were_are_not_counted_as_skipped(boot, lane, stride, every):
    user = boot(lane=lane, stride=stride).user("ann").ready()

    async def follow(run):
        updates, seen = run["row"].subscribe("sum", "level", every=every), []
        for pause_s in (0, 0, 0, 1, 0, 0.5, 0):
            seen.append(await anext(updates))
            await asyncio.sleep(pause_s)
        return seen

    seen, apart = user.call(follow), math.ceil(every / stride) * stride
    missed = [(new.step - old.step) // apart - 1 for old, new in itertools.pairwise(seen)]
    assert [it.skipped for it in seen[1:]] == missed and any(missed)
