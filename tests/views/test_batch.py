"""Batches as the tree uses them, and kernels as guests in a solver's process."""

import contextlib
import ctypes
import platform
import subprocess
import sys

import numpy as np
import pytest
from msgspec.structs import replace

from livesteer.model.errors import BadRequest
from livesteer.model.parts import ParametersPart
from livesteer.model.pieces import make_pieces
from livesteer.model.spec import Field, ObjectSpec, Param
from livesteer.model.view import View, load_view
from livesteer.views import batch, builtin_views
from tests.views.meshes import Cloud, Mesh, ask, on_nodes


class Count(View):
    def evaluate(self, pieces, args):
        return pieces.count

    def merge(self, partials, args):
        return sum(partials)


def planned(spec, view, **args):
    path = view if ":" in view else builtin_views(spec.kind)[view].path
    return path, load_view(path).plan(spec, args, 1)


def packed(spec, asked):
    return b"".join(batch.pack(number, spec.key, *it) for number, it in enumerate(asked))


def one_of_each(mesh, field="speed"):
    low, high = mesh.low.tolist(), mesh.high.tolist()
    return [
        planned(mesh.spec, "probe", field=field, at=low),
        planned(mesh.spec, "line", field=field, start=low, via=[high], end=low),
        planned(mesh.spec, "window", field=field, shape=[40, 50]),
        planned(mesh.spec, "layout", region=mesh.polygon(), limit=9),
        planned(mesh.spec, "max", field=field, region=mesh.box()),
        planned(mesh.spec, "sum", field=field, region=mesh.polygon(), where="kind > 0"),
    ]


def test_a_batch_passes_through_ranks_agents_and_stations():
    mesh = Mesh(1)
    asked, parts = [*one_of_each(mesh), planned(mesh.spec, f"{__name__}:Count")], mesh.deal(8, bounds=True)
    questions = packed(mesh.spec, asked) + batch.pack(-7, "gone#0", *asked[0])
    assert batch.numbers(questions) == [*range(7), -7]
    assert {bytes(key).decode() for _, key, *_ in batch._questions(questions)} == {mesh.spec.key, "gone#0"}
    ranks = [batch.answer(questions, {mesh.spec.key: it}.get) for it in on_nodes(mesh.spec, parts, 8)]
    found = batch.split([batch.merge([batch.join(ranks[:5]), batch.join(ranks[5:])], questions)])
    alone = batch.split([batch.answer(questions, {mesh.spec.key: on_nodes(mesh.spec, parts, 1)[0]}.get)])
    assert sorted(found) == list(range(7))
    for number, it in enumerate(asked):
        assert (len(found[number].partials), found[number].area) == (1, alone[number].area)
        np.testing.assert_equal(*(batch.finish(mesh.spec, *it, answers[number], True) for answers in (found, alone)))


def test_ranks_that_have_nothing_or_the_same_add_nothing_to_a_nodes_answer():
    mesh, spec = Mesh(1), ObjectSpec("breach", "parameters", params={"inflow": Param(1.0)})
    pieces = {
        mesh.spec.key: make_pieces(mesh.spec, [], 0, 0.0),
        spec.key: make_pieces(spec, [ParametersPart(0, {"inflow": 5.0})], 0, 0.0),
    }
    one = batch.answer(
        packed(mesh.spec, one_of_each(mesh)) + batch.pack(9, spec.key, *planned(spec, "values")), pieces.get
    )
    assert len(batch.join([one] * 32)) == len(one) < 7 * 32


def test_a_layout_is_joined_alike_whichever_others_were_joined_before():
    cases = []
    for seed in range(3):
        mesh = Mesh(seed)
        parts = mesh.deal(4)
        for limit in (1, 2, 3, 5):
            question = packed(mesh.spec, [asked := planned(mesh.spec, "layout", limit=limit)])
            ranks = [batch.answer(question, {mesh.spec.key: it}.get) for it in on_nodes(mesh.spec, parts, 4)]
            cases += [(mesh.spec, asked, some) for some in (ranks, ranks[:3], ranks[1:])]
    for at in np.random.default_rng(1).integers(len(cases), size=150).repeat(2):
        spec, asked, ranks = cases[at]
        joined, apart = (batch.split(it)[0] for it in ([batch.join(ranks)], ranks))
        np.testing.assert_equal(batch.finish(spec, *asked, joined, False), batch.finish(spec, *asked, apart, False))


def test_answers_are_written_in_place_if_they_fit():
    mesh = Mesh(1)
    questions, pieces = packed(mesh.spec, one_of_each(mesh)), on_nodes(mesh.spec, mesh.deal(2), 1)[0]
    room = memoryview(bytearray(1 << 20))
    size = batch.answer(questions, lambda key: pieces, room)
    expected = {number: bytes(it.partials[0]) for number, it in batch.split([room[:size]]).items() if it.partials}
    room[500:600] = bytes(100)
    spilt = batch.split([batch.answer(questions, lambda key: pieces, room[:500])])
    assert {number: bytes(it.partials[0]) for number, it in spilt.items() if it.partials} == expected
    assert room[500:600] == bytes(100)


def exits(u):
    sys.exit("no")


def aborts(u):
    raise batch.Abort


def shrinks(u):
    return u[1:]


def with_derived(mesh, function):
    mesh.spec = replace(mesh.spec, fields=mesh.spec.fields | {"odd": Field(derive=function, inputs=("u",))})
    return on_nodes(mesh.spec, mesh.deal(2), 1)[0]


@pytest.mark.parametrize(("function", "cause"), [("exits", "SystemExit"), ("shrinks", "elementwise")])
def test_an_error_spoils_only_its_own_question(function, cause):
    mesh = Mesh(1)
    pieces = with_derived(mesh, f"{__name__}:{function}")
    asked = [planned(mesh.spec, view, field=field) for view in ("max", "window") for field in ("odd", "u")]
    found = batch.split([batch.join([batch.answer(packed(mesh.spec, asked), lambda key: pieces)])])
    assert [cause in found[number].error for number in range(4)] == [True, False, True, False]
    assert batch.finish(mesh.spec, *asked[1], found[1], True)["value"] == mesh.cells("u", None)[0].max()


def test_an_abort_ends_the_batch():
    pieces = with_derived(Mesh(1), f"{__name__}:aborts")
    with pytest.raises(batch.Abort):
        ask([pieces], "max", field="odd")


def test_no_array_is_held_once_a_batch_is_answered():
    mesh = Mesh(1)
    parts = mesh.deal(6, bounds=True)
    held = [it for part in parts for it in (*part.fields.values(), *part.bounds["speed"], part.layout.lo)]
    held += [array for it in held if isinstance(it, list) for array in it]
    pieces, before = on_nodes(mesh.spec, parts, 1)[0], list(map(sys.getrefcount, held))
    batch.answer(packed(mesh.spec, one_of_each(mesh)), lambda key: pieces)
    assert list(map(sys.getrefcount, held)) == before


@pytest.mark.parametrize("shape", [{}, {"dim": 3, "nested": True}], ids=str)
def test_damaged_bytes_give_errors_and_never_a_crash(shape):
    mesh, outcomes = Mesh(1, **shape), set()
    asked, pieces = one_of_each(mesh, "u"), on_nodes(mesh.spec, mesh.deal(3, bounds=True), 1)[0]

    def damaged(data):
        data = np.frombuffer(data, np.uint8).copy()
        data[mesh.rng.integers(min(len(data), 400), size=2)] = mesh.rng.choice([0, 1, 64, 127, 128, 255], 2)
        return data.tobytes()

    for it in asked * 300:
        question = batch.pack(0, "", *it)
        with contextlib.suppress(ValueError):
            outcomes |= {
                bool(it.error) for it in batch.split([batch.answer(damaged(question), lambda key: pieces)]).values()
            }
        with contextlib.suppress(Exception):
            answers = batch.join([damaged(batch.answer(question, lambda key: pieces))])
            batch.finish(mesh.spec, *it, batch.split([answers])[0], True)
    assert outcomes == {False, True}


def under_traps():
    mesh, cloud, maths = Mesh(1), Cloud(500), ctypes.CDLL("libm.so.6")
    pieces, points = with_derived(mesh, "numpy:log"), on_nodes(cloud.spec, cloud.deal(2), 1)[0]
    points.parts[0].rows.positions[0] = np.nan
    asked = [planned(mesh.spec, view, field=field) for view in ("max", "sum", "window") for field in ("wild", "odd")]
    asked.append(planned(mesh.spec, "window", field="level", dtype="float32"))
    questions = packed(mesh.spec, asked)
    questions += batch.pack(
        9, "points", *planned(cloud.spec, "max", field="squared", region=[0, 0, 5, 5], where="level > 0")
    )
    traps = 0x01 | 0x04 | 0x08  # invalid, division by zero and overflow
    np.seterr(all="raise")
    maths.feclearexcept(0x3D), maths.feenableexcept(traps)
    answers = batch.answer(questions, {mesh.spec.key: pieces, "points": points}.get)
    points.cover()
    assert (maths.fetestexcept(traps), maths.fedisableexcept(traps)) == (0, traps)
    assert [it.error for it in batch.split([answers]).values()] == [""] * 8
    assert "numba" not in sys.modules


@pytest.mark.skipif(platform.machine() != "x86_64", reason="most other CPUs can't trap")
def test_a_solver_that_traps_floating_point_errors_is_left_as_it_was():
    subprocess.run([sys.executable, "-c", f"from {__name__} import under_traps; under_traps()"], check=True, timeout=60)


def test_an_answer_over_the_limit_is_an_error(monkeypatch):
    monkeypatch.setattr(batch, "PARTIAL_BYTES_MAX", 1000)
    mesh = Mesh(1)
    with pytest.raises(BadRequest, match="over the limit of 1000"):
        ask(on_nodes(mesh.spec, mesh.deal(2), 1), "window", field="u")
    assert "over the limit" in batch.split([batch.record(1, bytes(1000))])[1].error


@pytest.mark.parametrize("seed", range(4))
def test_questions_whose_regions_hold_all_of_a_rank_are_answered_as_each_would_be_alone(seed):
    mesh = Mesh(seed, dim=2 + seed % 2)
    kinds = [("max", {"field": "speed"}), ("min", {"field": "speed"}), ("max", {"field": "kind"}), ("area", {})]
    kinds += [("area", {"where": "kind > 0"}), ("layout", {"limit": 1}), ("layout", {})]
    regions = [{}, *[{"region": mesh.box()} for _ in range(8)], {"region": mesh.polygon()}, {}]
    asked = [planned(mesh.spec, view, **args, **region) for region in regions for view, args in kinds]
    ranks = len(mesh.patches)
    for pieces in on_nodes(mesh.spec, mesh.deal(ranks), ranks)[:40]:
        here = {mesh.spec.key: pieces}.get
        together = batch.split([batch.answer(packed(mesh.spec, asked), here)])
        for number, it in enumerate(asked):
            alone = batch.split([batch.answer(packed(mesh.spec, [it]), here)])[0]
            first = 16 * it[0].endswith(("Max", "Min"))  # An extreme's count is of the cells that it had to read.
            assert together[number].area == alone.area
            assert b"".join(together[number].partials)[first:] == b"".join(alone.partials)[first:]
