"""The built-in commands against plain NumPy."""

import contextlib
import copy

import numpy as np
import pytest

from livesteer import commands
from livesteer.commands import handlers
from livesteer.model import params
from livesteer.model.entries import Blob
from livesteer.model.errors import BadRequest
from livesteer.model.parts import Layout, MeshPart
from livesteer.model.pieces import interior
from livesteer.model.region import Region
from livesteer.model.spec import Field, ObjectSpec, Param
from tests.support.views.commands import Target, as_bound, declared
from tests.views.meshes import Cloud, Mesh, carried


def apply(spec, parts, name, upload=None, **args):
    """Returns each rank's target, and the pieces that it touched."""
    blob = None if upload is None else Blob("values", "", upload.dtype.str, upload.shape)
    wire, _ = commands.prepare(declared(spec), name, carried(args), [blob] if blob else [])
    command, handler = commands.builtin_commands(spec)[name]
    bound = params.bind(spec, command.params, carried(wire)) | ({} if upload is None else {"values": upload})
    targets = [Target(spec, part) for part in parts]
    return targets, [handler(target, **bound) for target in targets]


def everything(storage):
    return np.concatenate([array.ravel() for array in storage])


@pytest.mark.parametrize("shape", [{}, {"uniform": False}, {"dim": 3}, {"ratio": 3}])
@pytest.mark.parametrize("name", ["set", "add", "scatter"])
@pytest.mark.parametrize("field", ["level", "v", "kind"])
def test_a_command_changes_the_selected_cells_and_nothing_else(shape, name, field):
    mesh = Mesh([len(name), len(field), len(shape)], **shape)
    parts, regions = as_bound(mesh.spec, mesh.deal(7)), iter(mesh.box if name == "scatter" else mesh.region, ...)
    region = next(it for it in regions if any(mesh.selected(patch, it).any() for patch in mesh.patches))
    values, before = mesh.rng.integers(-9, 9, (3, 5, 4)[-mesh.spec.dim :]), copy.deepcopy(parts)
    given = {"values": values.tolist(), "resample": "sample"} if name == "scatter" else {"value": 3}
    targets, counts = apply(mesh.spec, parts, name, field=field, region=region, **given)
    for part, old, target, count in zip(parts, before, targets, counts, strict=True):
        touched = []
        for index, patch in enumerate(patch for patch in mesh.patches if patch.rank == part.rank):
            cells, selected = (
                interior(mesh.spec, old.layout, old.fields[field], index, field),
                mesh.selected(patch, region),
            )
            if name == "scatter":
                low, high = np.reshape(region, (2, -1))
                at = ((mesh.centres(patch)[selected] - low) / (high - low) * values.shape[::-1]).astype(int)
                cells[selected] = values[tuple(at.T[::-1])]
            else:
                cells[selected] = 3 + (cells[selected] if name == "add" else 0)
            touched += [part.layout.row[index]] * int(selected.any())
        assert (count, sorted(target.edited)) == (len(touched), sorted(touched))
        for stored in part.fields:
            np.testing.assert_array_equal(everything(part.fields[stored]), everything(old.fields[stored]))


def row_of(field, values):
    spec = ObjectSpec("water", "mesh", 0, (0, 0, len(values), 1), (len(values), 1), fields={"f": field})
    layout = Layout(np.array([0]), np.array([[0, 0]]), np.array([[len(values), 1]]), np.array([0]))
    array = np.array([[values]], field.dtype)
    return spec, [MeshPart(0, layout, {"f": array})], array[0, 0]


@pytest.mark.parametrize(
    ("field", "old", "value", "new"),
    [
        (Field(low=0, high=10), [1, 8, 50, np.nan, -20], 5, [6, 10, 50, np.nan, -15]),
        (Field(low=0, high=10), [1, 8, 50, -20], -5, [0, 3, 45, -20]),
        (Field(dtype="int8", writable=True), [-128, 100], 200, [72, 127]),
        (Field(dtype="uint8", writable=True), [3, 200], -5, [0, 195]),
        (Field(dtype="int64", writable=True), [2**62 + 1, 2**63 - 2], 2, [2**62 + 3, 2**63 - 1]),
        (Field(dtype="float32", writable=True), [3e38], 3e38, [np.finfo("f4").max]),
        (Field(writable=True), [1.7e308], 1.7e308, [np.finfo("f8").max]),
    ],
)
def test_adding_stops_at_the_limits(field, old, value, new):
    spec, parts, cells = row_of(field, old)
    apply(spec, parts, "add", field="f", value=value)
    np.testing.assert_array_equal(cells, np.array(new, field.dtype))


def test_an_upload_is_checked_before_it_is_logged_and_then_written_as_it_is():
    spec, parts, cells = row_of(Field(low=0, high=10), [1, 2, 3])
    upload = np.array([[np.nan, 99, 5]], "f4")
    for bad, cause in [(upload, "finite"), (upload[:, 1:], "at most 10")]:
        with pytest.raises(BadRequest, match=cause):
            commands.check_blob(declared(spec), "scatter", {"field": "f"}, "values", bad)
    apply(spec, parts, "scatter", np.nan_to_num(upload), field="f")
    assert cells.tolist() == [0, 99, 5]


@pytest.mark.parametrize(
    ("name", "args", "cause"),
    [
        ("sett", {}, "commands are set, add, scatter"),
        ("set", {"field": "level"}, "value is required"),
        ("set", {"field": "level", "value": 101}, "level must be at most 100 m"),
        ("set", {"field": "level", "value": float("nan")}, "finite"),
        ("set", {"field": "speed", "value": 1}, "cannot be written"),
        ("set", {"field": "kind", "value": 1.5}, "whole numbers"),
        ("set", {"field": "kind", "value": 40000}, "at most 32767"),
        ("set", {"field": "kind", "value": 2**53 + 1}, "would be rounded"),
        ("set", {"field": "v", "value": 1e39}, "at most"),
        ("add", {"field": "level", "value": -201}, "at least -200"),
        ("scatter", {"field": "level", "values": [1, 2]}, "2-D array"),
        ("scatter", {"field": "level", "values": [[]]}, "no empty axis"),
        ("scatter", {"field": "level", "values": [[1, 200]]}, "at most 100"),
    ],
)
def test_a_command_that_could_fail_is_refused(name, args, cause):
    with pytest.raises(BadRequest, match=cause):
        commands.prepare(declared(Mesh(0).spec), name, args)


def test_a_command_has_its_fields_effects():
    spec = declared(Mesh(0).spec)
    assert [commands.prepare(spec, "set", {"field": f, "value": 1})[1] for f in ("level", "u")] == [("dt",), ()]


def test_commands_on_points():
    cloud = Cloud(200)
    parts, level, history = cloud.deal(4), cloud.columns["level"], cloud.columns["history"]
    left, ids = (cloud.positions[:, 0] < 5), cloud.ids[[7, 3]].tolist()
    assert sum(apply(cloud.spec, parts, "add", field="level", value=0.5, region=[-1, -1, 5, 9])[1]) == left.sum()
    assert sum(apply(cloud.spec, parts, "scatter", field="history", values=[70, 30, 1], ids=[*ids, 1 << 40])[1]) == 2
    assert sum(apply(cloud.spec, parts, "set", field="history", value=-1, ids=cloud.ids[:2])[1]) == 2
    level[left] += 0.5
    history[7], history[3], history[:2] = 70, 30, -1
    for part in parts:
        owned = ~part.rows.ghost
        for name, column in cloud.columns.items():
            np.testing.assert_array_equal(
                part.fields[name][owned], column[cloud.ids.searchsorted(part.rows.ids[owned])]
            )
    rows = np.arange(2 * history.shape[1]).reshape(2, -1)
    apply(cloud.spec, parts, "scatter", field="history", values=rows, ids=ids)
    for id, row in zip(ids, rows, strict=True):
        (found,) = np.concatenate([it.fields["history"][(it.rows.ids == id) & ~it.rows.ghost] for it in parts])
        assert (found == row).all()
    with pytest.raises(BadRequest, match="repeat"):
        apply(cloud.spec, parts, "scatter", field="level", values=[1, 2], ids=[5, 5])


def test_an_upload_may_be_the_only_parameter_that_is_set():
    spec = declared(ObjectSpec("rain", "parameters", params={"rates": Param(type="array")}))
    assert commands.prepare(spec, "set", {}, [Blob("rates", "0" * 64, "float64", (1,))])[0] == {}


def test_setting_one_parameter_keeps_the_others():
    spec = ObjectSpec("breach", "parameters", params={"inflow": Param(120.0, high=5000), "open": Param(True)})
    assert apply(spec, [None], "set", inflow=7)[0] == [{"inflow": 7.0}]
    assert apply(spec, [None], "set", field="open", value=False)[0] == [{"open": False}]
    for args, cause in [
        ({}, "at least one"),
        ({"inflow": 5001}, "at most"),
        ({"inflow": None}, "required"),
        ({"x": 1}, "'x'"),
    ]:
        with pytest.raises(BadRequest, match=cause):
            apply(spec, [None], "set", **args)


@pytest.mark.parametrize("shape", [{}, {"dim": 3}, {"ratio": 3}, {"uniform": False}])
def test_a_box_whose_edges_fall_on_centres_writes_exactly_the_cells_that_it_contains(shape, monkeypatch):
    monkeypatch.setattr("livesteer.commands.cells.BLOCK_CELLS_MAX", 200)
    mesh = Mesh([7, len(shape)], **shape)
    parts, dim, checked = as_bound(mesh.spec, mesh.deal(3)), mesh.spec.dim, 0
    centres = np.concatenate([mesh.centres(patch).reshape(-1, dim) for patch in mesh.patches])
    for value in range(1000, 1100):
        corners = np.sort(centres[mesh.rng.integers(len(centres), size=2)], axis=0)[:, : mesh.rng.integers(2, dim + 1)]
        corners = np.nextafter(corners, corners + mesh.rng.integers(-1, 2, corners.shape))
        region = Region(tuple(corners.ravel().tolist()))
        for part in parts if (corners[0] < corners[1]).all() else ():
            pieces, _, commit, *_ = handlers.write_cells(Target(mesh.spec, part), "u", value, region)
            commit()
            own = [patch for patch in mesh.patches if patch.rank == part.rank]
            masks = [region.contains(*np.moveaxis(mesh.centres(patch), -1, 0)) for patch in own]
            for index, mask in enumerate(masks):
                assert ((interior(mesh.spec, part.layout, part.fields["u"], index, "u") == value) == mask).all()
            assert pieces == sum(mask.any() for mask in masks)
            assert (everything(part.fields["u"]) == value).sum() == sum(mask.sum() for mask in masks)
            checked += pieces
    assert checked > 50


def one_patch(field, array, side=4, row=0):
    spec = ObjectSpec("m", "mesh", domain=(0, 0, 1, 1), cells=(side, side), fields={"f": field})
    layout = Layout(*map(np.array, ([0], [(0, 0)], [(side, side)], [row])))
    return Target(spec, MeshPart(0, layout, {"f": array}, {}))


@pytest.mark.parametrize(("shape", "row"), [((1, 2, 4), 0), ((1, 4, 2), 0), ((1, 4, 4), 1), ((1, 4, 4), -2)])
def test_an_array_that_does_not_fit_its_layout_is_never_written_beyond(shape, row):
    memory = np.zeros(200)
    inside = memory[100 : 100 + np.prod(shape)]
    with contextlib.suppress(IndexError):
        handlers.write_cells(
            one_patch(Field(writable=True), inside.reshape(shape), row=row), "f", 1.0, Region((0, 0, 1, 1))
        ).commit()
    assert memory.sum() == inside.sum()


def test_a_write_does_not_fail_where_the_simulation_has_numpy_raise():
    target = one_patch(Field(writable=True), np.full((1, 4, 4), 1e308))
    with np.errstate(all="raise"):
        handlers.write_cells(target, "f", 1e308, Region((0, 0, 1, 1)), "add").commit()
    assert (target.part().fields["f"] == np.finfo(float).max).all()
