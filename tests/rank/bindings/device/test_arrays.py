"""A mesh in another library's arrays answers and changes just as its twin in NumPy does, and fetches little."""

import time
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest

import livesteer
from livesteer import BadRequest, Field, UsageError, commands
from livesteer.model import params
from livesteer.model.pieces import make_pieces
from livesteer.model.view import Again, load_view
from livesteer.rank.bindings.device import reducing
from livesteer.rank.bindings.device.arrays import DeviceArrays
from livesteer.rank.bindings.device.asking import foresee
from livesteer.rank.bindings.device.recipes import IN_C
from livesteer.rank.bindings.storage import is_writable
from livesteer.rank.objects.declare import spatial_spec
from livesteer.rank.objects.live import LiveMesh
from livesteer.rank.objects.objects import Mesh
from livesteer.rank.publishing.publisher import Publisher
from livesteer.views import batch
from tests.rank.bindings.device.libraries import LIBRARIES, OnlyDLPack, treat_as_devices
from tests.views.meshes import carried

POLYGON = {"type": "Polygon", "coordinates": [[[0.1, 0.1], [7.9, 0.2], [7.7, 3.9], [0.3, 3.5], [0.1, 0.1]]]}
LINE = {"type": "LineString", "coordinates": [[0.1, 0.1], [4.0, 2.0], [7.7, 0.9]]}
FORMS = {
    "lone": {"cells": (400, 150), "patches": [(0, (0, 0), (400, 150))], "ghosts": 1},
    "globe": {"cells": (200, 100), "patches": [(0, (0, 0), (200, 100))], "crs": "EPSG:4326"},
    "stacked": {
        "cells": (48, 24, 20),
        "patches": [(0, (x, 0, 0), (x + 16, 24, 20)) for x in (16, 0, 32)],
        "ghosts": 2,
    },
    "listed": {
        "cells": (160, 80),
        "patches": [(0, (0, 0), (160, 80)), (1, (20, 10), (120, 90))],
        "levels": 2,
        "nested": True,
    },
}


def froude(u, v):
    u *= u
    return np.where(v > 0.1, np.sqrt(u / np.maximum(v, 0.1)), 0.0)


def everything(u, v):
    """Each function that a device knows, with a weight of its own."""
    a, b, total = abs(u) / (2 + abs(u)) + 1e-3, np.clip(v, 0.1, 0.9), 0
    for weight, (name, form) in enumerate(IN_C.items(), 1):
        is_logical = name.startswith(("logical", "bitwise", "invert"))
        operands = (a > b, a, b) if name == "where" else (u > 0, v > 0) if is_logical else (a, b)
        total = total + weight / 7 * getattr(np, name)(*operands[: 1 + ("{1}" in form) + ("{2}" in form)])
    return total + ((u > 0) + (v > 0))


def tabulated(u):
    return np.interp(u, [-1, 1], [0, 10])


FIELDS = {
    "u": Field(low=-9, high=9),
    "v": Field(dtype="float32", writable=True),
    "zone": Field(dtype="int32", writable=True),
    "id": Field(dtype="int64", writable=True),
    "speed": Field(derive="numpy:hypot", inputs=("u", "v")),
    "froude": Field(derive="tests.rank.bindings.device.test_arrays:froude", inputs=("u", "v")),
    "everything": Field(derive="tests.rank.bindings.device.test_arrays:everything", inputs=("u", "v")),
    "tabulated": Field(derive="tests.rank.bindings.device.test_arrays:tabulated", inputs=("u",)),
}


@pytest.fixture(params=LIBRARIES)
def library(request, monkeypatch):
    treat_as_devices(monkeypatch.setattr)
    return LIBRARIES[request.param]()


@pytest.fixture
def fetched(monkeypatch):
    """The cells of each transfer to the host, apart from summaries."""
    sizes, read, read_all, index = [], DeviceArrays._read, DeviceArrays._read_all, DeviceArrays.__getitem__
    monkeypatch.setattr(DeviceArrays, "_read", lambda it, places: sizes.append(len(places)) or read(it, places))
    monkeypatch.setattr(DeviceArrays, "__getitem__", lambda *given: sizes.append((it := index(*given)).size) or it)
    monkeypatch.setattr(DeviceArrays, "_read_all", lambda it: sizes.append(it.starts[-1]) or read_all(it))
    return sizes


def each(function, values):
    return [function(it) for it in values] if isinstance(values, list) else function(values)


class Rank:
    def __init__(self, form, library=None):
        shape = {"levels": 1, "ratio": 2, "ghosts": 0} | FORMS[form]
        level, lo, hi = map(np.array, zip(*shape.pop("patches"), strict=True))
        domain = (0, 0, 8, 4) if lo.shape[1] == 2 else (0, 0, 0, 8, 4, 2)
        self.publisher = Publisher(None)
        self.mesh = Mesh(spatial_spec("sea", "mesh", domain, FIELDS, None, **shape), 0, self.publisher)
        self.mesh.set_layout(level, lo, hi)
        self.live, self.library, self.state = LiveMesh(self.mesh, 0), library, {}
        random = np.random.default_rng(3)
        for name, dtype in self.mesh.dtypes.items():
            patches = [_random(random, size[::-1] + 2 * shape["ghosts"], dtype) for size in hi - lo]
            values = patches if form == "listed" else np.stack(patches) if form == "stacked" else patches[0]
            if library and form == "lone" and name == "v":  # with other strides
                self.state[name] = library.array(values.T.copy()).T
            else:
                self.state[name] = each(library.array, values) if library else values
            get = partial(self._get, name)
            self.mesh[name] = get if not library or library.is_mutable else (get, partial(self.state.__setitem__, name))

    def _get(self, name):
        return each(self.library.offered, self.state[name]) if self.library else self.state[name]

    def own(self, name):
        values = each(self.library.host, self.state[name]) if self.library else self.state[name]
        return np.concatenate(values, axis=None)

    def plan(self, view, args):
        path = self.mesh.spec.views[view].path
        return path, load_view(path).plan(self.mesh.spec, carried(args), 1)

    def ask(self, view, **args):
        path, plan = self.plan(view, args)
        result = Again(plan)
        while isinstance(result, Again):
            with self.publisher.bindings:
                answers = batch.answer(batch.pack(1, "sea", path, result.plan), lambda _: self.live.at(1, 0.0))
            result = batch.finish(self.mesh.spec, path, result.plan, batch.split([answers])[1], whole=True)
        return result

    def write(self, name, **args):
        spec = self.mesh.spec
        wire, _ = commands.prepare(spec, name, carried(args))
        with self.publisher.bindings:
            self.mesh.check_writable(args["field"])
            staged = commands.stage(self.mesh, name, **params.bind(spec, spec.commands[name].params, carried(wire)))
            self.mesh.write(staged.commit)
        return staged.pieces, staged.shortfall


def _random(random, shape, dtype):
    if dtype.kind == "i":
        return (random.integers(0, 5, shape) + (1 << 60) * (dtype.itemsize == 8)).astype(dtype)
    values = random.normal(size=shape).astype(dtype)
    values[random.random(shape) < 0.01] = np.nan
    values[..., 3:5, 3:5] = np.inf if dtype.itemsize == 4 else 0
    return values


def twins(form, library):
    pair = Rank(form), Rank(form, library)
    pair[1].mesh.arrays()  # as the first boundary does
    return pair


def questions(dim):
    box, near, far = (1.1, 0.5, 7.3, 3.9), (0.3, 0.2), (7.7, 3.1)
    if dim == 3:
        box, near, far = (1.1, 0.5, 0.1, 7.9, 3.9, 2), (*near, 0.1), (*far, 1.9)
    for field in FIELDS:
        yield "probe", {"field": field, "at": far}
        yield "line", {"field": field, "start": near, "end": far}
        yield "window", {"field": field, "shape": (20, 30)}
        yield "window", {"field": field, "region": box, "shape": (200, 320)}
        for view, region in (("max", box), ("sum", POLYGON if dim == 2 else box)):
            yield view, {"field": field, "region": region}
    yield "max", {"field": "v"}
    yield "max", {"field": "speed * 2 - zone / 3", "where": "u"}
    yield "window", {"field": "where(u > 0, speed, zone)", "shape": (20, 30)}
    yield "area", {"where": f"id == {(1 << 60) + 1}"}
    yield "min", {"field": "u", "where": "v > 0.5 and zone != 2"}
    yield "min", {"field": "u", "where": "v > 1e30 and zone != 2", "region": box}
    yield "area", {"where": "speed <= 1"}


@pytest.mark.parametrize("form", FORMS)
def test_answers_equal_those_for_numpy(library, form, monkeypatch, caplog):
    caplog.set_level("DEBUG", "livesteer.rank.bindings.device")
    monkeypatch.setattr(reducing, "_CELLS_MAX", 1 << 15)
    plain, other = twins(form, library)
    for view, args in questions(plain.mesh.spec.dim):
        expected, found = plain.ask(view, **args), other.ask(view, **args)
        for key in ("value", "plain") if view == "sum" else ():  # The order of additions differs.
            assert found.pop(key) == pytest.approx(expected.pop(key), rel=1e-11), (view, args)
        np.testing.assert_equal(found, expected, f"{view} {args}")
        assert not caplog.text or args.get("field") == "tabulated", "it should have been reduced on the device"
        caplog.clear()


@pytest.mark.parametrize("form", ["lone", "stacked", "listed"])
def test_writes_reach_the_solver_as_they_do_in_numpy(library, form):
    plain, other = twins(form, library)
    dim = plain.mesh.spec.dim
    box = (1, 1, 6, 3) if dim == 2 else (1, 1, 0, 6, 3, 1)
    for name, args in [
        ("add", {"field": "u", "value": 8.0, "region": box}),
        ("set", {"field": "v", "value": 0.1, "region": POLYGON if form == "lone" else box}),
        ("add", {"field": "id", "value": 1, "region": box}),
        ("scatter", {"field": "u", "values": np.arange(2.0**dim).reshape((2,) * dim), "region": box}),
        ("write", {"field": "u", "value": np.ones((2,) * dim), "how": "add", "where": "speed > 1 and zone != 2"}),
        ("write", {"field": "v", "value": 0.5, "how": "max", "region": LINE if dim == 2 else box, "where": "u > 0"}),
    ]:
        before = other.own(args["field"])
        assert other.write(name, **args) == plain.write(name, **args)
        assert before.tobytes() != other.own(args["field"]).tobytes()
        np.testing.assert_array_equal(other.own(args["field"]), plain.own(args["field"]), strict=True)


def test_only_the_cells_that_are_needed_are_fetched(library, fetched):
    plain, rank = twins("lone", library)
    if fetched:
        pytest.skip("it is read in place")
    for view, args, expected in [
        ("probe", {"field": "speed", "at": (1, 1)}, [1, 1]),
        ("window", {"field": "u", "shape": (20, 30)}, [600]),
        ("max", {"field": "froude", "where": "speed > 1"}, []),
        ("mean", {"field": "2 * v - zone", "region": (1, 1, 7, 4)}, []),
    ]:
        rank.mesh.set_bounds("froude", high=np.full(1, np.inf))  # whose audit would read every cell
        rank.ask(view, **args)
        assert fetched == expected, view
        fetched.clear()
    for it in (plain, rank):
        it.write("add", field="u", value=1.0, region=(0, 0, 0.2, 0.08))
    assert set(fetched) == {30}

    asked = [("probe", {"field": "u", "at": (x, 1)}) for x in range(8)]
    asked += [("line", {"field": "u", "start": (0, 0), "end": (7, 3)}), ("window", {"field": "u", "shape": (8, 8)})]
    packed = b"".join([batch.pack(1, "sea", *rank.plan(*it)) for it in asked])
    fetched.clear()
    with rank.publisher.bindings:
        foresee(SimpleNamespace(questions=lambda *_: (1, 1, packed)), [(0, 1, 1)], {"sea": rank.live})
        for view, args in asked:
            np.testing.assert_equal(rank.ask(view, **args), plain.ask(view, **args))
    assert fetched == [8 + 256 + 64]


def test_a_reduction_is_billed_for_the_time_that_its_rank_waits(library, fetched, monkeypatch):
    """JAX compiles in other threads, so the rank's CPU clock shows only part of that."""
    _, rank = twins("lone", library)
    if fetched:
        pytest.skip("it is read in place")
    summarise = DeviceArrays.summarise
    monkeypatch.setattr(DeviceArrays, "summarise", lambda *args: time.sleep(0.2) or summarise(*args))
    question = batch.pack(1, "sea", *rank.plan("max", {"field": "u"}))
    for _ in range(2):  # The second compiles nothing.
        with rank.publisher.bindings:
            answer = batch.answer(question, lambda _: rank.live.at(1, 1.0))
        assert batch.split([answer])[1].cost_s >= 0.2


def test_a_handlers_edit_arrives(library):
    rank = Rank("lone", library)
    before = rank.own("zone")

    @rank.mesh.command
    def shift(target):
        target.edit("zone")[0, 2, 3:5] += 7
        assert target["zone"][0, 2, 3] >= 7

    rank.mesh.handlers["shift"].apply(rank.mesh)
    assert {at: it for at, it in enumerate(rank.own("zone") - before) if it} == {807: 7, 808: 7}


def test_work_on_the_solvers_own_stream_is_waited_for_and_sees_writes(library):
    rank, stream = Rank("lone", library), library.stream()
    ballast = library.array(np.zeros((4096, 4096) if "cupy" in LIBRARIES else (2, 2)))
    for step in range(1, 6):
        rank.write("set", field="zone", value=10 * step)
        with stream:
            ballast = ballast @ ballast @ ballast @ ballast
            rank.state["zone"] += 1
        assert rank.ask("probe", field="zone", at=(1, 1))["value"] == 10 * step + 1
        assert rank.ask("min", field="zone")["value"] == 10 * step + 1


def test_a_write_that_could_not_reach_the_solver_is_an_error(library):
    rank = Rank("lone", library)
    if library.is_mutable:
        rank.mesh["u"] = lambda: library.offered(rank.state["u"] + 0)
        with pytest.raises(UsageError, match="returns a copy"):
            rank.write("set", field="u", value=1.0)
        shown = rank.state["u"] + 0
        rank.mesh["u"] = lambda: shown.__setitem__(..., rank.state["u"]) or library.offered(shown)
        with pytest.raises(UsageError, match="returns a copy"):
            rank.write("set", field="u", value=1.0)
    else:
        rank.mesh["u"] = lambda: rank.state["u"]
        with pytest.raises(UsageError, match=r"a getter and a setter.*writable=False"):
            rank.mesh.array("u")
        rank.mesh["u"] = lambda: rank.state["u"], lambda new: None
        with pytest.raises(UsageError, match="would not reach the solver"):
            rank.write("set", field="u", value=1.0)


def test_an_array_of_the_wrong_type_or_shape_is_named(library):
    rank = Rank("lone", library)
    rank.state["u"], rank.state["zone"] = rank.state["v"], rank.state["zone"].T
    with pytest.raises(BadRequest, match="holds float32, and is declared as float64"):
        rank.ask("max", field="u")
    with pytest.raises(BadRequest, match=r"has patches of shape \(402, 152\)"):
        rank.ask("probe", field="zone", at=(1, 1))


@pytest.mark.parametrize(("association", "cells"), [("element", 1), ("vertex", 3)])
def test_a_probe_of_triangles_fetches_only_its_cell(library, fetched, association, cells):
    with livesteer.attach() as steering:
        bay = steering.unstructured(
            "bay", domain=(0, 0, 1, 1), fields={"u": Field(writable=False, association=association)}
        )
        bay.set_topology([(0, 0), (1, 0), (1, 1), (0, 1)], [(0, 1, 2), (0, 2, 3)])
        values = library.array(np.array([0.0, 4, 4, 0] if association == "vertex" else [3.0, 9]))
        bay["u"] = lambda: library.offered(values)
        path, pieces = bay.spec.views["probe"].path, make_pieces(bay.spec, [bay.part()], 1, 0.0)
        plan = load_view(path).plan(bay.spec, {"field": "u", "at": [0.75, 0.25]}, 1)
        answers = batch.answer(batch.pack(1, "bay", path, plan), lambda _: pieces)
        assert batch.finish(bay.spec, path, plan, batch.split([answers])[1], whole=True)["value"] == 3
        assert fetched[-1] == cells


def test_a_write_to_an_array_whose_cells_share_memory_is_refused():
    row = np.lib.stride_tricks.as_strided(np.zeros(4), (4, 4), (0, 8))
    mesh = livesteer.attach().mesh("sea", domain=(0, 0, 4, 4), cells=(4, 4), fields={"u": Field(writable=True)})
    mesh.set_layout(0, (0, 0), (4, 4))
    mesh["u"] = lambda: OnlyDLPack(row)
    with pytest.raises(UsageError, match="is broadcast"):
        mesh.check_writable("u")
    assert not is_writable(row, None) and is_writable(row[:1], None)
