"""Planning one user's long arguments takes a bounded share of the gateway's time."""

from __future__ import annotations

import asyncio
import math
from types import SimpleNamespace

import pytest

from livesteer.gateway import planning
from livesteer.views.reductions import Sum
from tests.support.races.subscriptions import watching

PLAN_S = 0.07


def district(number):
    angles = [2 * math.pi * it / 100 for it in range(100)]
    ring = [[5 + (4 - number / 100) * math.cos(it), 0.5 + math.sin(it)] for it in angles]
    return {"type": "Polygon", "coordinates": [[*ring, ring[0]]]}


@pytest.fixture
def planned(monkeypatch):
    """The times at which polygons were planned. Each counts as PLAN_S of the gateway's."""
    times, plan = [], Sum.plan

    def now():
        return asyncio.get_running_loop().time()

    def noting(view, spec, args, nodes):
        times.extend([now()] if args.get("region") else [])
        return plan(view, spec, args, nodes)

    monkeypatch.setattr(Sum, "plan", noting)
    return times, SimpleNamespace(monotonic=now, thread_time=lambda: PLAN_S * len(times))


def test_a_subscription_to_a_detailed_polygon_is_planned_once(boot, planned):
    world = boot()
    replies = watching(world.user("ann").ready(), region=district(0))
    world.run(5)
    assert len(replies) > 20 and len(planned[0]) == 1


def test_one_users_polygons_are_spaced_out_and_all_answered(boot, planned, monkeypatch):
    world, (times, clocks) = boot(), planned
    ann = world.user("ann").ready()
    with monkeypatch.context() as patched:
        patched.setattr(planning, "time", clocks)
        asked = [
            ann.process.create_task(ann.run["row"].sum("level", region=district(it), timeout=8)) for it in range(20)
        ]
        world.run(9)
    assert all(it.result().complete for it in asked) and len(times) == 20
    assert max(sum(start <= it < start + 1 for it in times) for start in times) * PLAN_S < 0.5
