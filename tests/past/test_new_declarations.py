"""A monitor follows its object's present declaration, or names a gap."""

from __future__ import annotations

from dataclasses import replace

import numpy as np
import pytest

from livesteer import BadRequest, Field
from livesteer.model.expressions import program_of, with_present_masks
from livesteer.model.programs import Program
from livesteer.past import series as reading
from livesteer.rank.objects.declare import spatial_spec
from tests.simulator.world import World
from tests.support.past.records import NOTE, SHAPE, Diarist, alarms, do, read, start

SUM = ("pond", "sum", {"field": "level"})


class Pond(Diarist):
    """Rank 0 has a pond of 4 m2 that is 1 m deep, and rank 1 any finer patch. The other ranks lack it."""

    may_track = True

    def declare(self):
        super().declare()
        self.declared = None

    def between_steps(self):
        super().between_steps()
        change, since = getattr(self.job, "change", ("", 0))
        if (change := change * (self.step >= since)) != self.declared:
            self.steering.delete("pond")
            self.declared = change
            if self.rank < 2:
                self._declare_pond(change)

    def _declare_pond(self, change):
        left, levels = 8 * (change == "moved"), 1 + (change == "refined")
        fields = {"level": Field("m", valid="wet" * (change == "masked")), "bed": "m", "wet": Field(dtype="bool")}
        pond = self.steering.mesh(
            "pond", domain=(left, 0, left + 2, 2), cells=(2, 2), levels=levels, nested=True, fields=fields
        )
        level, bed, wet = np.ones((2, 2)), np.zeros((2, 2)), np.ones((2, 2), bool)
        if change == "masked":
            level[1], wet[1] = 1e20, False
        if self.rank < levels:
            pond.set_layout(self.rank, (0, 0), (2, 2))
        pond["level"], pond["bed"], pond["wet"] = lambda: level, lambda: bed, lambda: wet


@pytest.fixture
def world():
    with World(replace(SHAPE, toy=Pond, lends=False)) as made:
        yield made


def declare_again(world, change):
    """Returns the first step of the new declaration."""
    world.run(0.5)
    world.job.change = change, world.job.step + 2
    world.run(1.5)
    return world.job.change[1]


def test_records_and_alarms_leave_out_covered_cells_once_levels_are_added(world):
    user = start(world)
    do(user, "record", "volume", *SUM)
    do(user, "alarm", "flood", *SUM, above=4.5, then=NOTE)
    since = declare_again(world, "refined")
    series = read(user, "volume")
    assert set(series.values.tolist()) == {4} and series.steps[-1] > since + 10
    assert all([since <= low and high <= since + 1 for low, high in series.gaps]) and not alarms(user)[0].fired


def test_tracks_and_definitions_leave_out_cells_that_are_masked_later(world):
    async def begin(run):
        await (await run["pond"].track("peak", "level - bed", shape=(2, 2))).wait()
        await (await run["pond"].define("depth", "level - bed")).wait()

    (user := start(world)).call(begin)
    do(user, "record", "deepest", "pond", "max", {"field": "depth"})
    since = declare_again(world, "masked")
    user.call(lambda run: run.objects())
    assert user.call(lambda run: run["pond"].tracked("peak")).value.max() == 1
    assert user.call(lambda run: run["pond"].max("2 * depth")).value == 2
    assert set((series := read(user, "deepest")).values.tolist()) == {1} and series.steps[-1] > since


@pytest.mark.parametrize("text", ["level", "level - bed", "level * wet", "where(wet, level, bed)", "2"])
def test_a_stored_program_takes_the_masks_of_any_declaration(text):
    def declared(of_level, of_bed):
        fields = {"level": Field(valid=of_level), "bed": Field(valid=of_bed), "wet": flag, "dry": flag}
        return spatial_spec("pond", "mesh", (0, 0, 1, 1), fields, None, cells=(2, 2))

    flag = Field(dtype="bool")
    specs = [declared("", ""), declared("wet", ""), declared("wet", "dry")]
    cells = {"level": np.arange(4.0), "bed": np.ones(4), "wet": np.arange(4) % 2 > 0, "dry": np.arange(4) > 1}

    def values(packed):
        program = Program.unpack(packed)
        return program.evaluate([cells[it] for it in program.inputs]).tobytes()

    for old in specs:
        assert with_present_masks(old, stored := program_of(old, text)) == stored
        for new in specs:
            assert values(with_present_masks(new, stored)) == values(program_of(new, text))


@pytest.mark.parametrize("page_bytes", [reading.PAGE_BYTES_MAX, 1])
def test_a_series_of_other_places_is_not_given_the_newest_coordinates(world, page_bytes, monkeypatch):
    monkeypatch.setattr(reading, "PAGE_BYTES_MAX", page_bytes)
    user = start(world)
    do(user, "record", "map", "pond", "window", {"field": "level", "shape": (2, 2)})
    since = declare_again(world, "moved")
    whole = read(user, "map")
    assert whole.values.shape[1:] == (2, 2)
    with pytest.raises(BadRequest, match=f"since_step={since}"):
        whole.to_xarray()
    assert read(user, "map", since_step=since).to_xarray()["x"].values.tolist() == [8.5, 9.5]
    assert read(user, "map", until_step=since - 1).to_xarray()["x"].values.tolist() == [0.5, 1.5]
