"""No value that a client sends or the code assigns may end a run, or make its resume or its replay differ from it."""

import json
import subprocess
import sys
from pathlib import Path
from typing import ClassVar

import numpy as np
import pytest

import livesteer
from livesteer import BadRequest, Param, UsageError
from livesteer.launch import LocalCluster
from livesteer.model.entries import Command, Entry, Script, chain, genesis
from livesteer.rank.collectives.comm import Alone
from livesteer.rank.log.opening import AttemptStart, LogSource
from livesteer.wire import codec
from tests.examples.support import finish, simulation
from tests.support.rank.misuse import MESH, on_three_ranks
from tests.support.rank.objects.values import steered  # noqa: F401

# ruff: noqa: F811

SLIVER = {"type": "Polygon", "coordinates": [[[0, 0], [1e-200, 1e-200], [1, 0.5], [1e-310, 1]]]}
VALUES = {
    "gain": [-0.0, 5e-324, 1.7e308, 3],
    "count": [2**63 - 1, -(2**63) + 1],
    "label": [None, "", "\0é🌊" * 1365],
    "where": [(-1e100, -1e100, 1e100, 1e100), None, (0, 0, 0, 1, 1, 1), SLIVER],
    "at": [(1, 2), (1e100, 0, -1)],
    "size": [(1, 16384)],
    "weights": [[], [True], [1, 2], np.arange(50_000), np.ones(50_000)],
    "table": [np.zeros((0, 3)), np.ones((1, 2, 1, 2), ">f2"), np.array([2**64 - 1], "u8"), np.ones((300, 200)).T],
}


@pytest.mark.parametrize("voting", ["agree", "alone"])
def test_every_type_is_set_read_resumed_and_replayed_under_mpi(tmp_path, voting):
    def program(*arguments):
        return simulation("every_type", voting, tmp_path / "saved", *arguments)

    with (
        LocalCluster(tmp_path / "run", nodes=2, ranks=2, mpi=True, command=program("start")) as cluster,
        cluster.connect(timeout=60) as run,
    ):
        for _ in range(2):
            for turn in range(max(map(len, VALUES.values()))):
                chosen = {name: values[turn] for name, values in VALUES.items() if turn < len(values)}
                tickets = [run["knobs"].set(**{name: value}) for name, value in chosen.items()]
                assert {ticket.wait().status for ticket in tickets} == {"applied"}
                shown = run["knobs"].values().value
                for name, value in chosen.items():
                    seen = shown[name]
                    assert seen["type"] == "MultiPolygon" if value is SLIVER else np.array_equal(seen, value)
            tickets = [run["grid"].poke(SLIVER, (1, 2), "ü", values) for values in (None, [[1]], np.ones(50_000))]
            tickets.append(run["grid"].set("u", 1, SLIVER))
            assert {ticket.wait().status for ticket in tickets} == {"applied"}
            if not (tmp_path / "saved").exists():
                run["grid"].save().wait()
        result = finish(cluster, run)
        log = cluster.export_log()
    assert len(result["digests"]) == 1
    for how in ("start", "resume"):
        output = subprocess.check_output(["mpiexec", "-n", "3", *program(how, log)], timeout=120)
        assert json.loads(output) == result


@pytest.mark.parametrize(
    ("kind", "value"),
    [
        ("str", Path("out")),
        ("str", "caf\udce9"),
        ("int", 2**70),
        ("float", 1j),
        ("float", np.longdouble(1)),
        ("region", "bay"),
        ("point", 1.0),
        ("array", ["a"]),
        ("array", np.ma.masked_equal([1, 2], 2)),
    ],
)
def test_a_value_that_could_not_be_saved_is_refused_as_it_is_assigned(kind, value):
    knobs = livesteer.attach().parameters("knobs", own=Param(type=kind))
    with pytest.raises(UsageError, match=r"knobs\['own'\] cannot hold"):
        knobs["own"] = value
    assert knobs["own"] is None


def test_an_array_keeps_its_type_and_one_that_is_assigned_is_not_copied():
    knobs = livesteer.attach().parameters("knobs", bins=Param(np.zeros((0, 3), np.int32)))
    assert (knobs["bins"].dtype, knobs["bins"].shape) == (np.int32, (0, 3))
    knobs["bins"] = mine = np.arange(3)
    assert knobs["bins"] is mine


def test_values_outlast_a_checkpoint_that_comes_before_their_object_is_declared_again():
    steering = livesteer.attach()
    steering.parameters("late", gain=Param(1.0), retired=Param(0))["gain"] = 2.0
    steering.apply(1.0)
    for _ in range(2):
        steering = livesteer.attach(resume=steering.checkpoint())
    assert steering.parameters("late", gain=Param(1.0)).values == {"gain": 2.0}


def test_rank_0_takes_no_checkpoint_that_would_lose_parameters():
    refusals = []

    def declare(steering, rank, step):
        if step == 1 and rank < 2:
            steering.parameters(f"own{rank}", gain=Param(1.0))
        if step == 7:
            steering.delete("own1")
        if step in (6, 8):
            try:
                steering.checkpoint()
            except UsageError as error:
                refusals.append((rank, step, "lacks the parameters 'own1'" in str(error)))

    assert on_three_ranks(declare, steps=8) == [8] * 3 and refusals == [(0, 6, True)]


@pytest.mark.parametrize(
    ("options", "cause"),
    [({"resume": "saved.bin"}, "bytes"), ({"resume": b""}, "bytes"), ({"skip": 3}, "skip"), ({"skip": ["3"]}, "skip")],
)
def test_a_wrong_resume_is_refused(options, cause):
    with pytest.raises(UsageError, match=cause):
        livesteer.attach(**options)


def test_a_checkpoint_may_come_back_as_an_array_of_bytes():
    steering = livesteer.attach()
    steering.apply(7)
    assert livesteer.attach(resume=np.frombuffer(steering.checkpoint(), np.uint8)).step == 7


@pytest.mark.parametrize(
    ("work", "cause"),
    [
        (lambda steering: steering.checkpoint(), "a handler can't take a checkpoint"),
        (lambda steering: np.zeros(3), "must return a count of pieces or None, not array"),
    ],
)
def test_a_handlers_mistake_is_named_and_the_run_goes_on(caplog, work, cause):
    body = codec.encode(Command("grid#0", "work", {}))
    script = Script("run", [Entry(1, body, chain(genesis("run"), body))], [0])
    steering = livesteer.Steering(Alone(), AttemptStart(script, revise=[1]), LogSource(None, None), "node")
    steering.mesh("grid", **MESH).command(lambda target: work(steering), name="work")
    steering.apply(0)
    revision, outcome = codec.decode(steering.checkpoint())["outcomes"]
    assert revision == outcome | {"revised": True}
    assert cause in caplog.text and (outcome["index"], outcome["status"]) == (1, "failed")


class Odd(livesteer.View):
    params: ClassVar = {"how": Param("")}

    def evaluate(self, pieces, args):
        if args["how"] == "exit":
            sys.exit("no such tide")
        if args["how"] == "raise":
            raise OSError("no caf\udce9")
        return np.ma.masked_all(3).max() if args["how"] == "mask" else 1

    def merge(self, partials, args):
        if args["how"].startswith("merge "):
            self.evaluate(None, {"how": args["how"].removeprefix("merge ")})
        return max(partials)


def test_a_views_odd_ending_is_an_error_that_names_it(steered):
    steering, step_during = steered
    steering.parameters("knobs").view("odd", "tests.rank.objects.test_values:Odd")
    causes = {"exit": "no such tide", "raise": "no caf"}
    for how, cause in ({"mask": "masked values"} | causes | {f"merge {it}": causes[it] for it in causes}).items():
        with pytest.raises(BadRequest, match=cause):
            step_during(lambda run, how=how: run["knobs"].odd(how, timeout=20))


@pytest.mark.parametrize("lane", ["", "boundary"])
def test_a_huge_array_hides_no_other_parameter(request, monkeypatch, lane):
    monkeypatch.setenv("LIVESTEER_LANE", lane)
    steering, step_during = request.getfixturevalue("steered")
    knobs = steering.parameters("knobs", table=Param(type="array"), weights=Param(np.ones(1)), gain=Param(2.0))

    def work(run):
        run["knobs"].set(table=np.ones((2000, 2000))).wait()
        return run["knobs"].values().value

    words = "an array of float64 of shape (2000, 2000), too large to show"
    assert step_during(work) == {"table": words, "weights": [1], "gain": 2}
    again = livesteer.attach(resume=steering.checkpoint(), unsteered=True).parameters(
        "knobs", table=Param(type="array")
    )
    assert knobs["table"].sum() == again["table"].sum() == 4_000_000


def test_bounds_that_are_not_one_for_each_row_give_no_wrong_maximum(steered):
    steering, step_during = steered
    steering.parameters("knobs", turn=Param(0))
    grid = steering.mesh("grid", **MESH)
    grid.set_layout([0, 0], [(0, 0), (4, 0)], [(4, 4), (8, 4)])
    cells = np.arange(32.0).reshape(2, 4, 4)
    grid["u"] = lambda: cells

    def greatest(high):
        def work(run):
            step = run["knobs"].set(turn=1).wait().step  # later steps have these bounds, which a command ends
            while (reply := run["grid"].max("u")).step <= step:
                assert reply.value == 31
            return reply.value

        return step_during(work, lambda: grid.set_bounds("u", high))

    assert greatest(cells.max((1, 2), keepdims=True).astype(np.float32)) == 31
    for high in (cells.max(2), [15, 31], np.array([None, None])):
        with pytest.raises(BadRequest, match=r"one number for each row of grid\['u'\]"):
            greatest(high)
