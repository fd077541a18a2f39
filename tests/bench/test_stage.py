"""A whole stage, with a loopback address in place of each machine."""

import json
import secrets
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

SMALL = ["--ranks-per-node=1", "--patches-per-rank=32", "--patch-size=8", "--work=20", "--placement=shared"]
SHORT = ["--turns=2", "--lead-in=1", "--turn=1", "--settle=0.1", "--duration=1.5", "--rate=40"]


def test_every_machine_plays_its_part_and_ends(tmp_path):
    net, run = f"127.{1 + secrets.randbelow(250)}.{secrets.randbelow(250)}", tmp_path / "run"
    init = ["init", "--dir", run, "--nodes", f"{net}.[1-2]", "--gateway-hosts", f"{net}.3", "--own-cores"]
    subprocess.run([sys.executable, "-m", "livesteer", *init], check=True, capture_output=True)
    stage = [sys.executable, "-m", "bench", "stage", "--dir", run, "--hosts", f"{net}.[1-3]", *SMALL, *SHORT]
    stage += ["--data", tmp_path / "data", "--phase=standard", "--phase=whole-gather"]
    with ExitStack() as stack:
        machines = []
        for index in range(3):
            words = [*stage, f"--index={index}", "--out", tmp_path / str(index)]
            machines.append(stack.enter_context(subprocess.Popen(words, cwd=Path(__file__).parents[2])))
            stack.callback(machines[-1].terminate)
        assert [machine.wait(500) for machine in machines[::-1]] == [0, 0, 0]
    turns, gather = map(json.loads, (tmp_path / "2" / "results.jsonl").read_text().splitlines())
    assert len(turns["turns_percent"]) == 2
    assert {"ranks", "agent", "station", "gateway", "ranks machine"} <= turns["cpu_percent"]["bare"].keys()
    assert gather["gathers"][0]["bytes"] > 0
    for row in (turns, gather):  # the second can foresee `inflow` only if the first one's writes were cleared
        assert row["check"]["checked"] > 0.85 * row["check"]["answers"] > 0 == row["check"]["wrong"]
    assert json.loads((tmp_path / "0" / "ranks.log").read_text().splitlines()[-1])["ranks"] == 2
