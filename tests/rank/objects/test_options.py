"""Declarations for codes that lack something: lasting ids, a finite default, one ratio, a time that is a number."""

import datetime
import math

import numpy as np
import pytest

import livesteer
from livesteer import BadRequest, Param, UsageError
from livesteer.commands import prepare
from livesteer.model.params import check

SQUARE = {"domain": (0, 0, 1, 1), "fields": {"u": livesteer.Field("m", writable=True)}}


def test_points_with_no_lasting_ids_are_chosen_only_by_region():
    cells = livesteer.attach().points("cells", **SQUARE, ids=False)
    cells.set_rows(positions=[(0.1, 0.1), (0.9, 0.9)])
    assert len(set(cells.rows.ids.tolist())) == 2 and (cells.rows.ids < 0).all()
    assert prepare(cells.spec, "set", {"field": "u", "value": 1, "region": (0, 0, 0.5, 0.5)})[0]["ids"] is None
    for command, args in [("set", {"value": 1}), ("add", {"value": 1}), ("scatter", {"values": [1]})]:
        with pytest.raises(BadRequest, match="no ids that last"):
            prepare(cells.spec, command, {"field": "u", "ids": cells.rows.ids[:1], **args})
    with pytest.raises(UsageError, match="only positions"):
        cells.set_rows([1], [(0.1, 0.1)])
    with pytest.raises(UsageError, match="declare it with ids=False"):
        livesteer.attach().points("wells", **SQUARE).set_rows(None, [(0.1, 0.1)])


@pytest.mark.parametrize("default", [math.inf, -np.float32("inf"), np.array([1.0, math.inf])], ids=repr)
def test_a_default_may_be_infinite_and_clients_may_go_back_to_it(default):
    limits = livesteer.attach().parameters("limits", most=Param(default), gain=Param(1.0))
    np.testing.assert_equal(limits["most"], default)
    np.testing.assert_equal(prepare(limits.spec, "set", {"most": default})[0]["most"], default)
    for args in ({"most": -default}, {"most": default * math.nan}, {"gain": math.inf}):
        with pytest.raises(BadRequest, match="finite"):
            prepare(limits.spec, "set", args)

    @limits.command
    def cap(target, at: float = math.inf): ...

    assert check(limits.spec, limits.spec.commands["cap"].params, {}) == {"at": math.inf}


@pytest.mark.parametrize(
    "time", [datetime.datetime(2024, 3, 1), datetime.timedelta(1), np.datetime64(1, "ns"), "3", None], ids=repr
)
def test_a_time_that_is_no_number_is_refused_at_the_first_step(time):
    steering = livesteer.attach()
    steering.apply(1)
    with pytest.raises(UsageError, match="must be a number"):
        steering.publish(1, time)
    steering.publish(1, np.float32(2))


def test_levels_may_have_different_ratios():
    steering = livesteer.attach()
    mesh = steering.mesh("a", **SQUARE, cells=(8, 8), levels=3, ratio=(4, 2))
    with pytest.raises(UsageError, match="outside the domain"):
        mesh.set_layout(2, (0, 0), (65, 64))
    mesh.set_layout(2, (0, 0), (64, 64))
    assert steering.mesh("b", **SQUARE, cells=(8, 8), levels=3, ratio=np.array([4, 4])).spec.ratio == 4
    for ratio in ((4, 2, 2), (4, 1), 2.5):
        with pytest.raises(UsageError, match="ratio"):
            steering.mesh("c", **SQUARE, cells=(8, 8), levels=3, ratio=ratio)


@pytest.mark.parametrize("listed", [False, True])
def test_a_masked_array_is_refused(listed):
    mesh, masked = livesteer.attach().mesh("a", **SQUARE, cells=(2, 2)), np.ma.masked_equal(np.eye(2), 0)
    mesh.set_layout(0, (0, 0), (2, 2))
    mesh["u"] = lambda: [masked] if listed else masked
    with pytest.raises(UsageError, match="masked array"):
        mesh.array("u")
