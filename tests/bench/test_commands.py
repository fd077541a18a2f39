"""The benchmark's commands, on real processes at a small size. Nothing here asserts a speed."""

import json
import subprocess
import sys
from pathlib import Path

SMALL = ["--nodes=2", "--ranks-per-node=1", "--patches=64", "--patch-size=8", "--work=20", "--rounds=1"]
LIGHT = ["--duration=1.5", "--warm-up=0", "--command-rate=10", "--timeout=60"]


def bench(*words, status=0):
    command = [sys.executable, "-m", "bench", *map(str, words)]
    done = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True, timeout=500)
    assert done.returncode == status, done.stdout + done.stderr
    *_, summary, figures = done.stdout.splitlines()
    return json.loads(summary), dict(pair.split("=") for pair in figures.split())


def test_desk_checks_every_answer_and_ends_with_its_figures():
    summary, figures = bench("desk", *SMALL, *LIGHT, "--rate=60", "--clients=4")
    assert summary["check"]["checked"] == summary["check"]["answers"] > 0
    assert summary["waits"]["queries"]["count"] >= 88
    assert summary["overhead_percent"].keys() == {"added", "solver", "steering"}
    assert figures["wrong"] == "0"
    assert list(figures)[-1] == "p99_ms"


def test_the_in_band_peer_passes_the_same_check(tmp_path):
    plot = tmp_path / "compare.png"
    series, _ = bench("compare", "--system=in-band", "--at=60", "--no-overhead", "--plot", plot, *SMALL, *LIGHT)
    verdict = series["in-band"][0]["check"]
    assert verdict["checked"] == verdict["answers"] > 0
    assert plot.read_bytes().startswith(b"\x89PNG")


def test_a_witness_load_checks_itself_and_only_the_right_replay_agrees(start_cluster, tmp_path):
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
    assert bench("check", record, "--", *replay, "--patches=256", status=1)[1]["wrong"] != "0"


TURNS = ["turns", *SMALL[:-1], "--turns=2", "--turn=1", "--settle=0.1", "--rate=60"]


def test_turns_gives_a_row_for_each_load(tmp_path):
    summary, figures = bench(*TURNS, "--load=control", "--load=gather", "--keep", tmp_path / "kept")
    control, gather = summary["rows"]
    assert control["offered"] == 0 < gather["offered"]
    assert len(control["turns_percent"]) == len(gather["turns_percent"]) == 2
    assert figures["wrong"] == "0"
    steps = [line.split() for line in (tmp_path / "kept" / "steps").read_text().splitlines()]
    for row, expected in ((control, {"0"}), (gather, {"1"})):
        assert {step[3] for step in steps for begin, end in row["spans"] if begin < float(step[1]) <= end} == expected


def test_turns_measures_a_peer_too():
    summary, figures = bench(*TURNS, "--system=in-band")
    assert summary["rows"][0]["offered"] > 0
    assert figures["wrong"] == "0"
