"""A whole stage, with a loopback address in place of each machine."""

import json
import secrets
import subprocess
import sys
from contextlib import ExitStack
from dataclasses import replace

import numpy as np
import pytest

from bench.setting import Setting
from bench.stage.script import Run, Script, Step
from livesteer.model.cluster import load_cluster
from tests.support import ROOT

SMALL = ["--ranks-per-node=1", "--patches-per-rank=32", "--patch-size=8", "--work=20"]
RUNS = ["--run=lent-shared=whole-gather:40/1", "--run=ordinary=turns-standard:40/6,faults-standard:40/8"]


def test_every_machine_plays_its_part_in_each_run_and_ends(tmp_path, monkeypatch):
    net, run = f"127.{1 + secrets.randbelow(250)}.{secrets.randbelow(250)}", tmp_path / "run"
    init = ["init", "--dir", run, "--nodes", f"{net}.[1-2]", "--gateway-hosts", f"{net}.3"]
    subprocess.run([sys.executable, "-m", "livesteer", *init], check=True, capture_output=True)
    stage = [sys.executable, "-m", "bench", "stage", "--dir", run, "--hosts", f"{net}.[1-3]", *SMALL, *RUNS]
    stage += ["--data", tmp_path / "data", "--faults=kill:agent:1"]
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))  # As on real machines, the log has a witness.
    with ExitStack() as stack:
        machines = []
        for index in range(3):
            words = [*stage, f"--index={index}", "--out", tmp_path / str(index)]
            machines.append(stack.enter_context(subprocess.Popen(words, cwd=ROOT)))
            stack.callback(machines[-1].terminate)
        assert [machine.wait(500) for machine in machines[::-1]] == [0, 0, 0]
    gather, turns, faults = map(json.loads, (tmp_path / "2" / "results.jsonl").read_text().splitlines())
    assert gather["gathers"][0]["bytes"] > 0
    assert gather["agent_ms"] > 0
    assert turns["turns"] >= 2
    assert 0 < turns["native_steps"] <= 100  # A stage is a later attempt of its run.
    assert {kind for kind, it in turns["timeline"].items() if it["steps"]} == {"bare", "steered"}
    (rows,) = np.load(tmp_path / "2" / "timeline-ordinary-1.npz").values()
    after_s = rows["cpu_s"][:, :, -1]
    assert after_s[rows["steered"]].mean() > after_s[~rows["steered"]].mean() > 0
    assert (rows["agent_s"].sum(axis=1) > 0).tolist() == [True, True]
    assert {"ranks", "agent", "station", "gateway", "ranks machine"} <= turns["cpu_percent"].keys()
    assert f"kill agent on {net}.2" in [episode["cause"] for episode in faults["episodes"]]
    for row in (turns, faults):  # the second can foresee `inflow` only if the first one's writes were cleared
        assert row["check"]["checked"] > 0.85 * row["check"]["answers"] > 0 == row["check"]["wrong"]
    assert json.loads((tmp_path / "0" / "ranks.log").read_text().splitlines()[-1])["ranks"] == 2


def test_a_run_names_its_case_variants_and_phases():
    run = Run.parse("ordinary+scattered=standard,turns/60,turns-tenfold:900,faults", Setting())
    assert (run.setting.frames, run.setting.placement, run.setting.ownership) == ("copied", "shared", "scattered")
    assert run.steps == [
        Step("steady", "standard", None),
        Step("turns", "standard", 60),
        Step("turns", "tenfold:900", None),
        Step("faults", "standard", None),
    ]


@pytest.mark.parametrize("text", ["tunde", "tuned+fast", "tuned=standard,", "tuned=standard/0", "tuned=standard:x"])
def test_a_mistyped_run_is_refused_before_anything_starts(text):
    with pytest.raises(ValueError, match="is not a"):
        Run.parse(text, Setting())


def test_a_lone_stations_standby_is_started_and_left_unhurt(tmp_path):
    init = ["init", "--dir", tmp_path, "--nodes=a,b", "--station-hosts=s", "--gateway-hosts=g[1-3]"]
    subprocess.run([sys.executable, "-m", "livesteer", *init], check=True, capture_output=True)
    script = Script(load_cluster(tmp_path), ["a", "b", "s", "g1", "g2", "g3"], 2, 9000, [], "freeze:station:-1")
    assert script.role_hosts()["station"] == ["s", "g3"] and not script.bare_roles("g3")
    assert [it.host for it in script.faults()] == ["s"]
    cell = replace(script, fault_list="kill:cell:0 kill:agent:0").faults()
    assert [(it.role, it.host, it.at_s) for it in cell] == [
        ("agent", "a", 6),
        ("agent", "b", 6),
        ("station", "s", 6),
        ("agent", "a", 12),
    ]
