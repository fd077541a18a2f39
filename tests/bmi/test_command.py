"""`livesteer bmi`, as users run it."""

import pickle
import subprocess
import sys

import numpy as np
import pytest

import livesteer
from livesteer import BadRequest
from livesteer.log import read_script
from tests.support import ROOT, wait_until
from tests.support.bmi.command import start, steered

ZOO = "tests.bmi.models:Zoo"


def test_landlab_answers_with_its_own_values_and_takes_a_write(tmp_path):
    def own(reply):
        wait_until((tmp_path / f"own{reply.step + 1}.npz").exists)
        return np.load(tmp_path / f"own{reply.step}.npz")

    with steered(tmp_path, "tests.bmi.models:recorded_overland_flow", ROOT / "examples/landlab/storm.yaml") as run:
        nodes, depth, discharge = run["grid0"], "surface_water__depth", "surface_water__discharge"
        outcome = nodes.add(depth, 0.5, region=(95, 195, 125, 215)).wait()
        assert outcome.status == "applied"
        assert np.argwhere(own(outcome)[depth].reshape(40, 60) > 0.5).tolist() == [
            [y, x] for y in (20, 21) for x in (10, 11, 12)
        ]
        window = nodes.window(depth, shape=(40, 60))
        assert window.unit == "m" and np.array_equal(window.value.ravel(), own(window)[depth])
        most = wait_until(lambda: (it := run["grid0_edges"].max(discharge)).step > outcome.step and it)
        links = own(most)
        assert (most.value, most.unit) == (links[discharge].max(), "m3/s")
        assert most.position in links["links"][links[discharge] == most.value].tolist()
        with pytest.raises(BadRequest):
            run["grid0_edges"].command("set", field=discharge, value=0)


def test_each_kind_of_variable_is_shown_where_it_is_or_explained(tmp_path):
    with steered(tmp_path, "--allow-pause", "--crs", "EPSG:27700", "--updates=3", ZOO, "zoo") as run:
        assert run["grid1"].probe("soil~top__depth", at=(121, 52.5)).value == 6
        assert run["grid1_faces"].max("cover").position == [125, 53]
        assert run["grid2_faces"].sum("stretched").value == pytest.approx(2 * (2 + 8) + 3 + 8 + 20)
        assert run["grid8_faces"].probe("bent", at=(3, 2.5)).value == 3
        assert run["grid3"].probe("head", at=(3, 1)).value == pytest.approx(3)
        assert run["grid3_faces"].mean("stage").value == pytest.approx(4)
        assert run["grid3_edges"].max("flux").position == [2, 1]
        assert run["grid4_faces"].max("pentagon").position == [1, 1.4]
        assert run["grid5"].max("salt").position == [130, 54, 5]
        assert run["grid6"].max("reach").position == [130, 0]
        assert run["grid6"].probe("reach", 128).position == [130, 0] and run["grid2_faces"].spec.coordset
        assert run["grid2"].max("graded").position == list(run["grid2_faces"].spec.domain[2:])
        assert run["grid2"].gather("graded").value.tolist() == np.arange(12).reshape(1, 3, 4).tolist()
        total = run["outputs"].values()
        assert total.value == {"total": 6 * total.step}

        for name, args in [
            ("outputs", {"total": 0}),
            ("grid5", {"field": "salt", "value": 0}),
            ("inputs", {"rain": 1e39}),
        ]:
            with pytest.raises(BadRequest):
                run[name].command("set", **args)
        assert not run.history()
        for ticket, error in [
            (run["inputs"].set(rain=-1), "rain falls down"),
            (run["inputs"].set(gates=[1, 2, 3]), "it has 2 values, not 3"),
            (run["grid1"].set("ignored", 1), "would not reach the solver"),
        ]:
            assert ticket.wait().status == "failed" and error in ticket.wait().error
        assert run["inputs"].values().value["rain"] == 2
        assert run["inputs"].follow("rain", [0, 1e6], [0, 1e6]).wait().status == "applied"
        assert run.pause().wait().status == "applied"
        before = run["outputs"].values()
        run.advance().wait()
        after = wait_until(lambda: (it := run["outputs"].values()).step > before.step and it)
        assert after.value["total"] - before.value["total"] == pytest.approx(3 * before.time)
        run.proceed().wait()
        for ticket in [
            run["inputs"].set(rain=0.1, gates=[3, 4]),
            run["grid1"].add("soil~top__depth", 100, region=(95, 49, 115, 51)),
            run["grid3_faces"].set("stage", 7, region=(2, 0, 4, 2)),
            run["grid3_edges"].set("flux", 9, ids=[0]),
        ]:
            assert ticket.wait().status == "applied"

    values = pickle.loads((tmp_path / "zoo").read_bytes())
    assert (values["rain"], list(values["gates"])) == (np.float32(0.1), [3, 4])
    assert [list(values[it][:3]) for it in ("soil~top__depth", "stage", "flux")] == [[100, 101, 2], [1, 7], [9, 6]]
    assert [it for it in (tmp_path / "said").read_text().splitlines() if "not shown" in it] == [
        "label is not shown: it holds str96, and only ordinary real numbers can be shown",
        "modes is not shown: BMI defines no location 'node' on a grid of type 'spectral'",
        "nowhere is not shown: the model's get_grid_x raised NotImplementedError()",
        "short is not shown: it has 5 values, and grid 1 has 12 nodes",
    ]

    steps = values["time"]
    assert (
        start(tmp_path, "--resume", "--crs", "EPSG:27700", "--updates=3", "--until", str(steps), ZOO, "zoo").wait(120)
        == 0
    )
    np.testing.assert_equal(pickle.loads((tmp_path / "zoo").read_bytes()), values)


@pytest.mark.parametrize(
    ("words", "message"),
    [
        (("tests.bmi.models:Farm", "zoo"), "cannot make a BMI model of 'tests.bmi.models:Farm'"),
        ((ZOO, "absent"), "'absent' does not exist"),
        (("--until", "0", ZOO, "zoo"), "give a later --until"),
    ],
)
def test_a_mistake_is_named(tmp_path, words, message):
    assert start(tmp_path, *words).wait(120)
    said = (tmp_path / "said").read_text()
    assert message in said and "Traceback" not in said


def test_a_resume_makes_its_steps_as_the_run_did(tmp_path):
    with steered(tmp_path, "--updates=3", ZOO, "zoo") as run:
        assert run["inputs"].set(rain=7).wait().status == "applied"
    values = pickle.loads((tmp_path / "zoo").read_bytes())
    again = "--resume", "--until", str(values["time"]), ZOO, "zoo"
    assert start(tmp_path, *again).wait(120) == 0
    np.testing.assert_equal(pickle.loads((tmp_path / "zoo").read_bytes()), values)
    assert start(tmp_path, "--updates=2", *again).wait(120)
    assert "this run has --updates 3" in (tmp_path / "said").read_text()


@pytest.mark.parametrize("at_the_stop", [1e9, 52], ids=["lasting", "run out"])
def test_the_status_says_so_while_the_model_refuses_a_series(tmp_path, at_the_stop):
    def refusals():
        return [it for it in run.status().problems if "did not take rain" in it]

    with steered(tmp_path, ZOO, "zoo") as run:
        for is_cancelled, last in ((True, 1e9), (True, 52), (False, at_the_stop)):  # The job can still be stopped.
            while True:
                now = run["inputs"].values().time
                plan = run["inputs"].follow("rain", [now + 50, now + 51, now + last], [1, -1, -1])
                if plan.wait().status == "applied":
                    break
            wait_until(refusals)
            wait_until(lambda now=now: run["inputs"].values().time > now + 70)
            assert refusals()
            if is_cancelled:
                assert (run.cancel(plan) if last > 52 else run["inputs"].set(rain=1)).wait().status == "applied"
                wait_until(lambda: not refusals())


def test_a_refused_end_value_fails_no_later_set_and_a_refusal_holds_back_later_values(tmp_path):
    with steered(tmp_path, ZOO, "zoo") as run:
        inputs = run["inputs"]
        assert inputs.set(gates=[1, 2, 3], rain=9).wait().status == "failed"
        assert inputs.values().value["rain"] == 2  # as in the logs of earlier releases
        while True:
            end = inputs.values().time + 51
            if inputs.follow("rain", [end - 1, end], [1, -1]).wait().status == "applied":
                break
        wait_until(lambda: inputs.values().time > end + 1)
        assert inputs.set(gates=[3, 4]).wait().status == "applied"


def test_each_run_of_a_folder_keeps_its_own_updates(tmp_path):
    assert start(tmp_path, "--updates=3", "--until=9", ZOO, "zoo").wait(120) == 0
    [first] = (tmp_path / "run/runs").iterdir()
    assert start(tmp_path, "--until=9", ZOO, "zoo").wait(120) == 0
    assert start(tmp_path, "--resume", "--run", first.name, "--updates=3", "--until=9", ZOO, "zoo").wait(120) == 0


def test_a_pause_holds_while_the_model_refuses_a_series(tmp_path):
    with steered(tmp_path, "--allow-pause", ZOO, "zoo") as run:
        while True:
            now = run["inputs"].values().time
            if run["inputs"].follow("rain", [now + 50, now + 51, 1e9], [1, -1, -1]).wait().status == "applied":
                break
        wait_until(lambda: run["inputs"].values().time > now + 52)
        step = run.pause().wait().step
        wait_until(lambda: (it := run.status()).state == "paused" or it.step > step + 20)
        if run.status().step > step + 20:
            pytest.fail("the run has gone on")
        run.proceed().wait()


def test_a_good_set_applies_while_the_model_refuses_a_series(tmp_path):
    with steered(tmp_path, ZOO, "zoo") as run:
        while True:
            now = run["inputs"].values().time
            if run["inputs"].follow("rain", [now + 50, now + 51, 1e9], [1, -1, -1]).wait().status == "applied":
                break
        wait_until(lambda: run["inputs"].values().time > now + 52)
        if {run["inputs"].set(gates=[3, it]).wait().status for it in range(3)} != {"applied"}:
            pytest.fail("a good value has failed")


def test_a_refused_set_does_not_end_a_pause(tmp_path):
    with steered(tmp_path, "--allow-pause", ZOO, "zoo") as run:
        step = run.pause().wait().step
        outcomes = [run["inputs"].set(rain=it).wait() for it in (-1, -2, 3)]
        assert [(it.status, it.step) for it in outcomes] == [("failed", step), ("failed", step), ("applied", step)]
        run.proceed().wait()


def test_a_refused_series_holds_back_no_other_and_its_problem_ends_with_it(tmp_path):
    def refusals():
        return [it for it in run.status().problems if "did not take" in it]

    with steered(tmp_path, "tests.bmi.models:Sunny", "zoo") as run:
        inputs = run["inputs"]
        assert inputs.follow("sun", [0, 1e6], [0, 1e6]).wait().status == "applied"
        step = inputs.follow("rain", [0, 1e9], [-1, -2]).wait().step
        wait_until(refusals)
        seen = wait_until(lambda: (it := inputs.values()).step > step + 5 and it)
        assert seen.value["sun"] == pytest.approx(seen.time)
        assert inputs.follow("rain", [0, 1e9], [1, 2]).wait().status == "applied"
        wait_until(lambda: not refusals())


def test_scalars_show_a_write_to_a_field_in_a_pause(tmp_path):
    with steered(tmp_path, "--allow-pause", "tests.bmi.models:Summing", "zoo") as run:
        step = run.pause().wait().step
        assert run["grid3_faces"].add("stage", 100).wait().status == "applied"
        shown = run["outputs"].values()
        run.proceed().wait()
        assert (shown.step, shown.value) == (step, {"total": 211})


def test_a_group_is_taken_back_in_a_pause_in_which_a_value_was_refused(tmp_path):
    with steered(tmp_path, "--allow-pause", ZOO, "zoo") as run:
        run.pause().wait()
        assert run["inputs"].set(rain=-1).wait().status == "failed"
        group = [
            ("grid3_faces", "add", {"field": "stage", "value": 1}),
            ("grid1", "set", {"field": "ignored", "value": 1}),
        ]
        outcome = run.command_all(group).wait()
        run.proceed().wait()
        assert (outcome.status, outcome.undone, run["grid3_faces"].max("stage").value) == ("failed", True, 10)


def test_a_branch_loads_the_saved_model_and_equals_its_parent(tmp_path):
    model, depth = (
        ["landlab.bmi.components:OverlandFlowBMI", ROOT / "examples/landlab/storm.yaml"],
        "surface_water__depth",
    )
    with steered(tmp_path, "--updates", "2", *model) as run:
        saved = run.save().wait(30)
        run["grid0"].add(depth, 0.5, region=(95, 195, 125, 215)).wait()
        seen = wait_until(lambda: (it := run["grid0"].window(depth, shape=(40, 60))).step > saved.step + 20 and it)
        what_if = run.branch(tmp_path / "back", until_step=seen.step)
    assert what_if.checkpoint_step == saved.step
    with what_if.start([sys.executable, "-m", "livesteer.bmi", *model], timeout=60) as other:
        again = other["grid0"].window(depth, shape=(40, 60))
    assert (again.step, again.time) == (seen.step, seen.time) and np.array_equal(again.value, seen.value)


def test_a_branch_goes_past_the_stop_that_ended_its_parent(tmp_path):
    with steered(tmp_path, ZOO, "zoo"):
        pass
    end = read_script(next(tmp_path.glob("run/runs/*/gateway0/log-*.sqlite"))).steps[-1] + 20
    subprocess.run(["livesteer", "branch", "on", "--until-step", str(end)], cwd=tmp_path, check=True)
    with livesteer.WhatIf(tmp_path / "on").start(
        [sys.executable, "-m", "livesteer.bmi", ZOO, tmp_path / "zoo"]
    ) as other:
        assert (other.status().step, other.history()[-1].outcome.status) == (end, "skipped")


def test_a_closed_branch_keeps_the_step_at_which_it_stood(tmp_path):
    model = ["landlab.bmi.components:OverlandFlowBMI", ROOT / "examples/landlab/storm.yaml"]
    with steered(tmp_path, *model) as run:
        end = run["grid0"].track("peak", "surface_water__depth", shape=(4, 6)).wait().step + 5
        what_if = run.branch(tmp_path / "back", until_step=end)
    what_if.start([sys.executable, "-m", "livesteer.bmi", *model], timeout=60).close()
    with livesteer.open(tmp_path / "back") as ended:
        assert ended["grid0"].kept("peak").step == end + 1


def test_a_resume_goes_past_the_stop_that_ended_the_run(tmp_path):
    with steered(tmp_path, ZOO, "zoo"):
        pass
    end = pickle.loads((tmp_path / "zoo").read_bytes())["time"] + 20
    assert start(tmp_path, "--resume", "--until", str(end), ZOO, "zoo").wait(120) == 0
    assert pickle.loads((tmp_path / "zoo").read_bytes())["time"] == end


def test_a_scalar_that_grows_has_no_value_until_it_shrinks_and_the_run_goes_on(tmp_path):
    model = "tests.bmi.models:Growing"
    with steered(tmp_path, model, tmp_path / "zoo") as run:
        run["inputs"].set(rain=6).wait()
        wait_until(lambda: run["outputs"].values().value == {"total": None})
        wait_until(lambda: any("total is not shown: it had one value" in it for it in run.status().problems))
        saved = run.save().wait(30)
        step = run["inputs"].set(rain=1).wait().step
        wait_until(lambda: run["outputs"].values().value == {"total": 1} and not run.status().problems)
        what_if = run.branch(tmp_path / "back", until_step=step + 2)
    assert what_if.checkpoint_step == saved.step
    with what_if.start([sys.executable, "-m", "livesteer.bmi", model, tmp_path / "zoo"]) as other:
        assert np.ravel(other["outputs"].values().value["total"]).tolist() == [1]


def test_a_refused_set_has_changed_nothing_and_ends_no_series(tmp_path):
    with steered(tmp_path, "tests.bmi.models:Sunny", "zoo") as run:
        inputs = run["inputs"]
        series = inputs.follow("sun", [0, 1e6], [0, 1e6]).wait()
        outcome = inputs.set(rain=-1, sun=-5).wait()
        assert (outcome.status, outcome.changed) == ("failed", ()) and "stays" not in outcome.error
        seen = wait_until(lambda: (it := inputs.values()).step > outcome.step + 2 and it)
        assert seen.value == {"rain": 2, "sun": pytest.approx(seen.time)}
        assert run.cancel(series.index).wait().status == "applied"
