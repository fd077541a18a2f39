"""The benchmark's commands, on real processes at a small size. No test that must pass asserts a speed."""

import json
import subprocess
import sys

from tests.support import ROOT

SMALL = ["--nodes=2", "--ranks-per-node=1", "--patches=64", "--patch-size=8", "--work=20", "--step-ms=5"]
LIGHT = ["--duration=1.5", "--warm-up=0", "--command-rate=10", "--timeout=60"]


def output_of(*words, status=0):
    command = [sys.executable, "-m", "bench", *map(str, words)]
    done = subprocess.run(command, cwd=ROOT, capture_output=True, text=True, timeout=500)
    assert done.returncode == status, done.stdout + done.stderr
    return done.stdout


def bench(*words, status=0):
    *_, summary, figures = output_of(*words, status=status).splitlines()
    return json.loads(summary), dict(pair.split("=") for pair in figures.split())


def table(folder, *words):
    output_of("table", *SMALL, "--json", folder / "rows", *words)
    return [json.loads(line) for line in (folder / "rows").read_text().splitlines()]


def test_the_table_checks_every_answer_of_the_product_and_the_peer(tmp_path):
    rows = table(tmp_path, "--case=ordinary", "--case=in-band", "--load=commands:60", "--steady=1", "--turns=6")
    assert [row["case"] for row in rows] == ["in-band", "own-shared"]
    for row in rows:
        assert row["queries"] > 20 and row["turns"] >= 2
        assert row["check"]["checked"] == row["check"]["answers"] > 0 == row["check"]["wrong"]


def test_a_witness_load_checks_itself_and_only_the_right_replay_agrees(start_cluster, tmp_path, monkeypatch):
    problem = ["--patches=64", "--patch-size=8", "--witness", "--regrid-every=1"]
    cluster = start_cluster(nodes=2, ranks=2, saltmarsh=[*problem, "--work=20"])
    record = tmp_path / "record"
    summary, _ = bench("load", cluster.connection, "--out", record, "--witness", "--rate=60", "--processes=1", *LIGHT)
    answers = summary["check"]["answers"]
    assert summary["check"]["checked"] > 0.8 * answers > 0  # an empty answer for a tiny region needs the replay
    replay = ["--ranks=2", *problem, "--replay", cluster.export_log()]
    cluster.close()
    replayed, figures = bench("check", record, "--", *replay)
    assert figures["wrong"] == "0" and replayed["check"]["checked"] == answers
    monkeypatch.setenv("LIVESTEER_REVISE", "1-10000")  # On another mesh a command may end otherwise than the log says.
    assert bench("check", record, "--", *replay, "--patches=256", status=1)[1]["wrong"] != "0"
