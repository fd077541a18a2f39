"""Random built-in commands on random meshes do just what a plain NumPy model does, on real ranks.

The meshes are nested, staggered, masked, holed, aliased or behind setters, and the regions thin, ragged or vast. An
outcome is `applied` only if all of the write arrived, a gather goes back with no value invented, and no rank raises.
"""

import numpy as np
import pytest
import shapely

from livesteer import BadRequest, Region
from tests.support.commands.against_a_model import PATCH, SIDE, Scene


def holding(patches, x, y):
    """Each patch that has a cell at a place, the coarsest first, with that cell's index."""
    cells = [(it, (np.array([x, y]) * 2**it.level).astype(int) - it.lo) for it in patches]
    return [(it, tuple(cell[::-1])) for it, cell in cells if cell.min() >= 0 and cell.max() < PATCH]


def has_gap(scene, region):
    """Whether a chosen cell lies under a finer level, of which the region holds no cell anywhere near it."""
    for patch in scene.patches:
        for x, y in np.transpose([it[scene.chosen(patch, region)] for it in scene.places(patch)]):
            side = 0.5 ** holding(scene.patches, x, y)[-1][0].level
            near = [((it // side + np.arange(-3, 4) + 0.5) * side).clip(side / 2, SIDE - side / 2) for it in (x, y)]
            if not Region.parse(region).contains(*np.meshgrid(*near)).any():
                return True
    return False


def slips_through(scene, region):
    """Whether it passes between two neighbouring centres of some level, and holds neither."""
    shape = shapely.geometry.shape(region) if isinstance(region, dict) else shapely.box(*np.clip(region, -9, 99))
    for level in {it.level for it in scene.patches}:
        xs, ys = [(np.arange(-1, (SIDE << level) + 1) + (1 - it) / 2) / 2**level for it in scene.extra]
        at = np.stack(np.meshgrid(xs, ys), -1)
        for links in (np.stack([at[1:], at[:-1]], 2), np.stack([at[:, 1:], at[:, :-1]], 2)):
            is_out = ~Region.parse(region).contains(links[..., 0], links[..., 1]).any(2)
            if shape.intersects(shapely.linestrings(links[is_out])).any():
                return True
    return False


@pytest.mark.parametrize("seed", range(60))
def test_a_write_reaches_each_of_its_cells_once_or_says_that_it_has_not(seed):
    scene = Scene(seed, **({"nested": True, "levels": 3, "association": "element"} if seed % 3 == 0 else {}))
    for _ in range(12):
        region, value = scene.region(), int(scene.random.integers(1, 9))
        name = str(scene.random.choice(["set", "add", "scatter"]))
        args = {"value": value}
        if name == "scatter":
            methods = ["sample", "surface"][: 1 + (scene.dtype == "float64")]
            args = {"values": np.full(scene.random.integers(1, 3, 2), value), "resample": methods[seed % len(methods)]}
        try:
            command = scene.job.command(name, field="u", region=region, **args)
        except BadRequest:
            continue
        times = scene.random.integers(1, 3)
        result = scene.job.apply(*[command] * times)
        for patch in scene.patches if result.fate != "rejected" else ():
            chosen = scene.chosen(patch, region)
            patch.expected[chosen] = patch.expected[chosen] + times * value if name == "add" else value
        scene.check()
        hidden, gaps = (result.shortfall.hidden, result.shortfall.gaps) if result.fate == "partial" else (0, 0)
        if gaps:
            assert slips_through(scene, region)
            assert any(Region.parse(region).contains(*scene.places(it)).any() for it in scene.patches)
        if result.fate in ("rejected", "partial"):
            assert gaps or hidden or "finer patch" in result.error
            assert scene.nested or not (hidden or result.error)
        else:
            assert result.fate == (
                "applied" if any(scene.chosen(it, region).any() for it in scene.patches) else "missed"
            )
        if scene.association == "element" and not scene.masked and result.fate != "rejected":
            assert bool(hidden) == has_gap(scene, region)


@pytest.mark.parametrize("seed", range(40))
def test_no_scatter_over_any_box_fails_on_a_rank_or_writes_what_it_was_not_given(seed):
    scene = Scene(seed, dtype="float64")
    for method in ("mean", "surface", "max", "min", "sample") * 3:
        sizes = 10.0 ** scene.random.choice([-320, -17, -13, -6, 0, 0, 0, 1, 6, 17, 30], (2, 2))
        box = (scene.random.integers(0, 4, 2) + sizes * [[-1], [1]]).ravel().tolist()
        values = np.full(scene.random.choice([1, 1, 3], 2), 200.0)
        try:
            result = scene.job.run("scatter", field="u", values=values, region=box, resample=method)
        except BadRequest:
            continue
        assert result.fate in ("applied", "partial", "missed") or "finer patch" in result.error
        assert all(((it.cells == it.expected) | (it.cells == 200)).all() for it in scene.patches)


@pytest.mark.parametrize("seed", range(60))
def test_a_gather_that_is_put_back_restores_its_cells_and_no_others(seed):
    scene = Scene(seed)
    region = [1.7, 0.7, 6.4, 5.2] if seed % 2 else [0, 0, SIDE, SIDE]
    saved = scene.gather(region)
    assert scene.put_back(saved).fate == "applied"
    scene.check()
    lacking = 0
    for patch in scene.patches:
        patch.cells[...] = 0
        patch.expected[~scene.chosen(patch, region)] = 0
        lacking -= scene.chosen(patch, region).sum()
        patch.wet = np.ones_like(patch.wet)
        lacking += scene.chosen(patch, region).sum()
    result = scene.put_back(saved)
    assert (result.fate, result.shortfall and result.shortfall.lacking) == (
        ("partial", lacking) if lacking else ("applied", None)
    )
    scene.check()


@pytest.mark.parametrize("seed", range(30))
def test_after_a_regrid_a_cell_takes_only_what_covered_it(seed):
    scene = Scene(seed, association="element", dtype="float64")
    saved, old = scene.gather(), scene.patches
    scene.regrid()
    finest, lacking = 2 ** (scene.levels - 1), 0
    rasters = np.full((scene.levels, 2, SIDE * finest, SIDE * finest), np.nan)  # of values, and of being covered
    for patch in old:
        scale = finest >> patch.level
        box = tuple(map(slice, patch.lo[::-1] * scale, (patch.lo[::-1] + PATCH) * scale))
        rasters[(patch.level, 0, *box)] = np.kron(np.where(patch.wet, patch.cells, np.nan), np.ones((scale, scale)))
        rasters[(patch.level, 1, *box)] = 1
    for patch in scene.patches:
        scale, pictures = finest >> patch.level, [rasters[0, 0]]
        for values, covered in rasters[1:]:
            pictures.append(np.where(covered == 1, values, pictures[-1]))
        (x, y), width = patch.lo * scale, PATCH * scale
        means = np.array(pictures)[:, y : y + width, x : x + width].reshape(-1, PATCH, scale, PATCH, scale).mean((2, 4))
        # A cell that is hidden now gets its own value, and any other what the views showed there.
        top_level = np.vectorize(lambda x, y: holding(scene.patches, x, y)[-1][0].level)(*scene.places(patch))
        means = np.where(top_level > patch.level, means[patch.level], means[-1])
        np.copyto(patch.expected, means, where=patch.wet & np.isfinite(means))
        lacking += (patch.wet & np.isnan(means)).sum()
    result = scene.put_back(saved)
    assert (result.shortfall.lacking if result.fate == "partial" else 0) == lacking
    scene.check()


@pytest.mark.parametrize("seed", range(6))
def test_a_gather_of_another_mesh_fills_no_gap_either(seed):
    alike = {"association": "element", "nested": False, "dtype": ["float64", "int32"][seed % 2]}
    source, scene = Scene(seed, levels=1, masked=True, **alike), Scene(seed + 1, levels=2, **alike)
    for patch in scene.patches:
        for cell in zip(*patch.wet.nonzero(), strict=True):
            for old, index in holding(source.patches, *[it[cell] for it in scene.places(patch)]):
                patch.expected[cell] = old.cells[index] if old.wet[index] else patch.expected[cell]
    assert scene.put_back(source.gather()).fate == "partial"
    scene.check()
