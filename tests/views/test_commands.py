"""The stock commands against plain NumPy."""

import contextlib
import copy
import platform
import subprocess
import sys
from itertools import product
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import astuple, replace

from livesteer import commands
from livesteer.commands import handlers, kernels
from livesteer.commands.batch import WRITE, Batch, pack_write
from livesteer.commands.boxes import Centres
from livesteer.commands.values import added, replaced
from livesteer.model import jit, params
from livesteer.model.entries import Blob
from livesteer.model.errors import BadRequest
from livesteer.model.grid import grid_of
from livesteer.model.parts import Layout, MeshPart, Packed
from livesteer.model.pieces import interior
from livesteer.model.region import Region
from livesteer.model.spec import Field, ObjectSpec, Param
from livesteer.model.stacks import stacks
from tests.views.meshes import Cloud, Mesh, carried


@pytest.fixture(params=["slices", "kernels"])
def either_way(request, monkeypatch):
    checked = {name: jit.CHECKED[name] for name in vars(kernels) if name in jit.CHECKED}
    monkeypatch.setattr(Batch, "kernels", SimpleNamespace(**checked) if request.param == "kernels" else None)


def packed(*writes):
    return b"".join(pack_write(*write) for write in writes)


class Target(dict):
    def __init__(self, spec, part):
        self.spec, self._part, self.edited = spec, part, []

    def part(self):
        return self._part

    def edit(self, field, rows):
        self.edited += rows.tolist()
        return self._part.fields[field]


def declared(spec):
    return replace(spec, commands={name: command for name, (command, _) in commands.stock_commands(spec).items()})


def apply(spec, parts, name, upload=None, **args):
    """Returns each rank's target, and the pieces that it touched."""
    blob = None if upload is None else Blob("values", "", upload.dtype.str, upload.shape)
    wire, _ = commands.prepare(declared(spec), name, carried(args), [blob] if blob else [])
    command, handler = commands.stock_commands(spec)[name]
    bound = params.bind(spec, command.params, carried(wire)) | ({} if upload is None else {"values": upload})
    targets = [Target(spec, part) for part in parts]
    return targets, [handler(target, **bound) for target in targets]


def everything(storage):
    return np.concatenate([array.ravel() for array in ([storage.flat] if isinstance(storage, Packed) else storage)])


@pytest.mark.parametrize("shape", [{}, {"uniform": False}, {"dim": 3}, {"ratio": 3}])
@pytest.mark.parametrize("name", ["set", "add", "scatter"])
@pytest.mark.parametrize("field", ["level", "v", "kind"])
def test_a_command_changes_the_selected_cells_and_nothing_else(shape, name, field):
    mesh = Mesh([len(name), len(field), len(shape)], **shape)
    parts, region = mesh.deal(7), mesh.box() if name == "scatter" else mesh.region()
    values, before = mesh.rng.integers(-9, 9, (3, 5, 4)[-mesh.spec.dim :]), copy.deepcopy(parts)
    given = {"values": values.tolist()} if name == "scatter" else {"value": 3}
    targets, counts = apply(mesh.spec, parts, name, field=field, region=region, **given)
    for part, old, target, count in zip(parts, before, targets, counts, strict=True):
        touched = []
        for index, patch in enumerate(patch for patch in mesh.patches if patch.rank == part.rank):
            cells, selected = interior(mesh.spec, old.layout, old.fields[field], index), mesh.selected(patch, region)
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
        (Field(dtype="int8"), [-128, 100], 200, [72, 127]),
        (Field(dtype="uint8"), [3, 200], -5, [0, 195]),
        (Field(dtype="int64"), [2**62 + 1, 2**63 - 2], 2, [2**62 + 3, 2**63 - 1]),
        (Field(dtype="float32"), [3e38], 3e38, [np.finfo("f4").max]),
        (Field(), [1.7e308], 1.7e308, [np.finfo("f8").max]),
    ],
)
def test_adding_stops_at_the_limits(field, old, value, new):
    spec, parts, cells = row_of(field, old)
    apply(spec, parts, "add", field="f", value=value)
    np.testing.assert_array_equal(cells, np.array(new, field.dtype))


def test_an_upload_is_checked_and_can_do_no_harm_unchecked():
    spec, parts, cells = row_of(Field(low=0, high=10), [1, 2, 3])
    upload = np.array([[np.nan, 99, 5]], "f4")
    for bad, cause in [(upload, "finite"), (upload[:, 1:], "at most 10")]:
        with pytest.raises(BadRequest, match=cause):
            commands.check_blob(declared(spec), "scatter", {"field": "f"}, "values", bad)
    apply(spec, parts, "scatter", upload, field="f")
    assert cells.tolist() == [1, 10, 5]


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


@pytest.mark.parametrize("shape", [{}, {"dim": 3}, {"ratio": 3}])
def test_slices_and_masks_select_the_same_cells_when_edges_fall_on_centres(shape):
    mesh = Mesh([7, len(shape)], **shape)
    parts, dim = mesh.deal(3), mesh.spec.dim
    centres = np.concatenate([mesh.centres(patch).reshape(-1, dim) for patch in mesh.patches])
    checked = 0
    for _ in range(150):
        corners = np.sort(centres[mesh.rng.integers(len(centres), size=2)], axis=0)[:, : mesh.rng.integers(2, dim + 1)]
        corners = np.nextafter(corners, corners + mesh.rng.integers(-1, 2, corners.shape))
        region = Region(tuple(corners.ravel().tolist()))
        for part in parts if (corners[0] < corners[1]).all() else ():
            masks = {
                row: mask
                for stack in stacks(mesh.spec, part, region)
                for row, mask in zip(stack.rows.tolist(), stack.mask, strict=True)
                if mask.any()
            }
            index = Centres(grid_of(mesh.spec), part.layout)
            solid = WRITE.unpack(pack_write(region.bounds, False, 0.0))[:6]
            pieces, cuts, whole = astuple(index.select([solid if dim == 3 else region.bounds], [False])[0])
            listed = [*cuts, *zip(whole)]
            assert sorted(row for row, *_ in listed) == sorted(masks) and pieces == len(masks)
            assert not (pieces and index.misses(region.bounds))
            for row, *cut in listed:
                assert masks[row][tuple(cut)].all() and masks[row][tuple(cut)].size == masks[row].sum()
            checked += len(cuts)
    assert checked > 50


@pytest.mark.parametrize("shape", [{}, {"dim": 3}, {"ratio": 3, "ghosts": 0}])
@pytest.mark.parametrize(("field", "scale"), [("level", 1), ("level", 40), ("u", 1e-3), ("wild", 1)])
@pytest.mark.parametrize("size", [1, 7, 60])
@pytest.mark.usefixtures("either_way")
def test_a_batch_gives_the_bits_and_counts_of_its_writes_made_one_by_one(shape, field, scale, size, monkeypatch):
    monkeypatch.setattr("livesteer.commands.batch.CHUNK_BYTES", 5000)
    monkeypatch.setattr("livesteer.commands.batch._PAIRS_MAX", 600)
    mesh = Mesh([size, len(shape), 3], **shape)
    amounts = mesh.rng.normal(size=120) * scale * (mesh.rng.random(120) < 0.9)
    writes = [(mesh.box(), mesh.rng.random() < 0.7, amount) for amount in amounts.tolist()]
    stacked = [part for _ in range(8) for part in mesh.deal(2) if isinstance(part.fields.get(field), np.ndarray)]
    assert any(part.fields[field].flags.c_contiguous for part in stacked)
    for part in stacked:
        together, singly = Target(mesh.spec, part), Target(mesh.spec, copy.deepcopy(part))
        for first in range(0, len(writes), size):
            some = writes[first : first + size]
            assert Batch(together, field).write(packed(*some)) == [
                handlers._write_cells(singly, field, Region(tuple(box)), added if adds else replaced, lambda _, v=v: v)
                for box, adds, v in some
            ]
            assert part.fields[field].tobytes() == singly.part().fields[field].tobytes()
            assert set(together.edited) == set(singly.edited)
            together.edited, singly.edited = [], []


def one_patch(field, array, side=4, row=0):
    spec = ObjectSpec("m", "mesh", domain=(0, 0, 1, 1), cells=(side, side), fields={"f": field})
    layout = Layout(*map(np.array, ([0], [(0, 0)], [(side, side)], [row])))
    return Target(spec, MeshPart(0, layout, {"f": array}, {}))


@pytest.mark.usefixtures("either_way")
@pytest.mark.parametrize(("low", "high"), [(None, None), (0, 2), (-2, 0), (-0.0, 2), (-2, -0.0)])
def test_zeros_limits_and_cells_that_are_no_numbers_end_as_under_a_mask(low, high):
    odd = np.resize([0.0, -0.0, 1, -1, 2, -2, 3, -3, np.nan, np.inf, -np.inf, 1e308, -1e308, 5e-324], (1, 20, 20))
    for adds, value in product((True, False), (0.0, -0.0, 1.0, -1.0, 5.0, -5.0, 1e308, -1e308)):
        fast, masked = (one_patch(Field(low=low, high=high), odd.copy(), 20) for _ in range(2))
        Batch(fast, "f").write(packed(((0, 0, 1, 1), adds, value)))
        handlers._write_cells(masked, "f", Region((0, 0, 1, 1)), added if adds else replaced, lambda _, v=value: v)
        assert fast.part().fields["f"].tobytes() == masked.part().fields["f"].tobytes(), (adds, value)


@pytest.mark.usefixtures("either_way")
@pytest.mark.parametrize("shape", [{}, {"dim": 3}, {"ratio": 3}])
def test_a_batch_writes_the_cells_of_a_mask_when_edges_fall_on_centres(shape):
    mesh = Mesh([7, len(shape)], **shape)
    centres = np.concatenate([mesh.centres(patch).reshape(-1, mesh.spec.dim) for patch in mesh.patches])
    parts = (part for _ in range(50) for part in mesh.deal(1) if isinstance(part.fields["u"], np.ndarray))
    part = next(part for part in parts if part.fields["u"].flags.c_contiguous)
    fast, masked = Target(mesh.spec, part), Target(mesh.spec, copy.deepcopy(part))
    for value in np.linspace(-1, 1, 150).tolist():
        corners = np.sort(centres[mesh.rng.integers(len(centres), size=2)], axis=0)
        corners = np.nextafter(corners, corners + mesh.rng.integers(-1, 2, corners.shape))
        if (corners[0] < corners[1]).all():
            box = tuple(corners.ravel().tolist())
            pieces = handlers._write_cells(masked, "u", Region(box), replaced, lambda _, v=value: v)
            assert Batch(fast, "u").write(packed((box, False, value))) == [pieces]
            assert part.fields["u"].tobytes() == masked.part().fields["u"].tobytes()


@pytest.mark.usefixtures("either_way")
@pytest.mark.parametrize(("shape", "row"), [((1, 2, 4), 0), ((1, 4, 2), 0), ((1, 4, 4), 1), ((1, 4, 4), -2)])
def test_an_array_that_does_not_fit_its_layout_is_never_written_beyond(shape, row):
    memory = np.zeros(200)
    inside = memory[100 : 100 + np.prod(shape)]
    with contextlib.suppress(IndexError):
        Batch(one_patch(Field(), inside.reshape(shape), row=row), "f").write(packed(((0, 0, 1, 1), False, 1.0)))
    assert memory.sum() == inside.sum()


@pytest.mark.usefixtures("either_way")
def test_a_write_does_not_fail_where_the_simulation_has_numpy_raise():
    target = one_patch(Field(), np.zeros((1, 4, 4)))
    with np.errstate(all="raise"):
        assert Batch(target, "f").write(packed(((-1, -1, 1, 0), False, 1.0), ((0, 0, 1, 1), True, 2.0))) == [0, 1]
    assert (target.part().fields["f"] == 2).all()


@pytest.mark.usefixtures("either_way")
def test_a_masked_array_is_written_by_its_own_rules():
    target = one_patch(Field(), np.ma.MaskedArray(np.zeros((1, 4, 4)), True))
    Batch(target, "f").write(packed(((0, 0, 1, 1), False, 1.0)))
    assert (target.part().fields["f"].filled(0) == 1).all()


def test_a_rank_never_loads_numba_but_uses_it_if_the_simulation_has():
    script = "import sys, livesteer; {}; livesteer.attach(); print(*sys.modules)"
    for before, expected in (("pass", False), ("livesteer.attach; import numba", platform.machine() == "x86_64")):
        loaded = subprocess.check_output([sys.executable, "-c", script.format(before)], text=True).split()
        assert ("livesteer.commands.kernels" in loaded) == expected
        assert ("numba" in loaded) == ("numba" in before)
