"""What commands do to the ground and the mesh lasts as long as users expect. Earlier logs replay as they ran."""

import asyncio
import json

import numpy as np
import pytest
import shapely

from livesteer import Region
from livesteer.log import Submission, export, open_log
from livesteer.model.cluster import Cluster
from livesteer.model.entries import Command, Outcome
from livesteer.wire import codec
from saltmarsh import launch, run
from saltmarsh.patches import PATCH
from tests.saltmarsh.helpers import result, small

LEVEE, AROUND = [9000.0, 6500.0, 9063.0, 7000.0], [8400.0, 6000.0, 9600.0, 7000.0]
BASIN, SEA = [10000.0, 2000.0, 11000.0, 3000.0], [0.0, 0.0, 2000.0, 2000.0]


def write(name, region, value, field="bed"):
    return name, {"field": field, "value": value, "region": region}


def refine(region, levels=4, hold_steps=None):
    return "refine", {"region": region, "levels": levels, "hold_steps": hold_steps}


def log_of(folder, commands, is_old=False):
    """Each command applies at the step that is its index."""

    async def save():
        log = await open_log(Cluster("run", "", [], [], []), folder)
        for index, (name, args) in enumerate(commands, 1):
            ground = ("ground",) * (args.get("field") == "bed" and not is_old)
            effects = {"refine": ("regrid", "dt"), "release": ()}.get(name, ("dt", *ground))
            traits = {"effects": effects, "builtin": "field" in args, "after_step": 0, "format": 0 if is_old else 4}
            await log.submit(
                Submission("client", 0, index, b"", codec.encode(Command("water#0", name, args, **traits)))
            )
        await log.save_outcomes(1, [Outcome(index, index) for index in range(1, len(commands) + 1)])
        await export(log, folder / "commands.sqlite")
        await log.close()

    asyncio.run(save())
    return str(folder / "commands.sqlite")


def watched(log, look, **options):
    """What `look` says of the model at each step, and the run's summary."""
    seen = []
    summary = run(small(steering=True, replay=log, **options), lambda boundary: seen.append(look(boundary.model)))
    return seen, summary


def crest(model):
    return model.patches.fields["bed"][model.patches.row].max()


def levels_in(box):
    return lambda model: int(model.patches.level[model.patches_in(Region.parse(box))].min(initial=4))


def test_a_ring_dike_along_a_line_holds_back_a_flood_that_a_thin_polygon_lets_in(tmp_path):
    """The ground is made flat and dry, and a mound of water is let go around the dike while the mesh changes."""
    ring, around = shapely.Point(10000, 4000).buffer(1200, quad_segs=3).exterior, [8000.0, 2000.0, 12000.0, 6000.0]
    inside, outside = shapely.Polygon(ring), shapely.box(*around) - shapely.Polygon(ring).buffer(400)

    def deepest(model):
        patches = model.patches
        x, y = model.grid.axes(patches.key, patches.level)
        depth = (patches.fields["level"] - patches.fields["bed"])[patches.row]
        is_low = patches.fields["bed"][patches.row] < 14
        return depth[is_low & shapely.contains_xy(inside, x[:, None], y[..., None])].max()

    depths = {}
    for name, shape in [("line", shapely.LineString(ring)), ("polygon", ring.buffer(20, quad_segs=1))]:
        dike = "write", write("", Region.parse(shape, or_line=True).to_wire(), 30.0)[1] | {"how": "max"}
        flood = write("set", Region.parse(outside).to_wire(), 14.0, "level")
        (tmp_path / name).mkdir()
        log = log_of(tmp_path / name, [write("set", around, 10.0), dike, flood])
        seen, summary = watched(log, deepest, steps=150, patches=600, patch_size=8)
        depths[name] = max(seen[3:])
        assert summary["splits"] and summary["merges"]
    assert depths["line"] == 0 and depths["polygon"] > 0.1


@pytest.mark.parametrize("frames", ["lent", "copied", "shared"])
def test_a_levee_keeps_its_height_after_its_refinement_has_ended(tmp_path, frames):
    log = log_of(tmp_path, [refine(AROUND, hold_steps=3), write("set", LEVEE, 20.0), ("release", {"region": AROUND})])
    crests, summary = watched(log, crest, frames=frames)
    assert crests[2:] == [20.0] * 59
    assert result(launch(small(ranks=3, placement="scattered", steering=True, replay=log))) == result(summary)


def test_a_levee_outlasts_a_checkpoint(tmp_path):
    log = log_of(tmp_path, [refine(AROUND, hold_steps=3), write("set", LEVEE, 20.0)])
    launch(small(steps=3, steering=True, replay=log, checkpoint_dir=tmp_path / "saved"))
    crests, summary = watched(log, crest, checkpoint_dir=tmp_path / "saved", resume=True)
    assert crests[-1] == 20.0
    assert result(summary) == result(watched(log, crest)[1])


@pytest.mark.parametrize("region", [BASIN, SEA])
def test_digging_makes_no_water(tmp_path, region):
    volumes, _ = watched(log_of(tmp_path, [write("add", region, -2.0)]), lambda it: it.patches.volume(), steps=1)
    assert volumes[1] == pytest.approx(run(small(steps=1))["volume"], rel=1e-12)


def test_raised_ground_is_never_above_the_level(tmp_path):
    def shallowest(model):
        return (model.patches.fields["level"] - model.patches.fields["bed"])[model.patches.row].min()

    assert watched(log_of(tmp_path, [write("set", SEA, 20.0)]), shallowest, steps=1)[0][1] == 0


def test_a_released_region_coarsens_and_its_neighbour_stays_fine(tmp_path):
    beside = [9700.0, 6000.0, 10600.0, 7000.0]
    log = log_of(tmp_path, [refine(AROUND), refine(beside), ("release", {"region": AROUND})])
    kept, freed = (watched(log, levels_in(it))[0] for it in (beside, AROUND))
    assert min(kept[3:]) >= kept[2] >= 3
    assert min(freed[3:]) <= freed[2] - 2
    (tmp_path / "both").mkdir()
    releases = [("release", {"region": it}) for it in (AROUND, beside)]
    held, _ = watched(log_of(tmp_path / "both", [refine(AROUND), refine(beside), *releases]), held_patches)
    assert held[2] > held[3] > held[4] == 0


def held_patches(model):
    return int((model.patches.table["until"] > model.step).sum())


def test_an_earlier_releases_commands_do_what_they_did(tmp_path):
    commands = [refine(AROUND), write("add", BASIN, -2.0), ("release", {"region": AROUND})]

    def as_it_was(boundary):
        model, patches = boundary.model, boundary.model.patches
        if boundary.step == 1:
            model.refine(Region.parse(AROUND), 4)
        elif boundary.step == 2:
            inside = Region.parse(BASIN).contains(*model.grid.centres(patches.key, patches.level))
            patches.fields["bed"][patches.row] -= 2.0 * inside
            model.refresh_dt()
        elif boundary.step == 3:
            patches.table["until"][model.patches_in(Region.parse(AROUND))] = 0

    held, summary = watched(log_of(tmp_path, commands, is_old=True), held_patches, gauges=0)
    assert held[-1] > 0
    assert result(summary) == result(run(small(gauges=0), as_it_was))


def test_a_checkpoint_of_format_1_resumes(tmp_path):
    launch(small(steps=10, checkpoint_dir=tmp_path))
    manifest = json.loads((tmp_path / "checkpoint.json").read_text())
    del manifest["holds"]
    (tmp_path / "checkpoint.json").write_text(json.dumps(manifest | {"format": 1}))
    with np.load(path := tmp_path / manifest["folder"] / "0.npz") as file:
        patches, gauges = file["patches"], file["gauges"]
    np.savez(path, patches=patches[list(PATCH.names[:4])].astype(PATCH.descr[:4]), gauges=gauges)
    assert result(launch(small(ranks=2, checkpoint_dir=tmp_path, resume=True))) == result(run(small()))
