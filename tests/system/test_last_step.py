"""Saltmarsh ends on SIGTERM under a stream of commands. Its last step is shown, and later runs can pass it."""

from __future__ import annotations

import signal

import livesteer
from tests.system.support import PATIENT, PROBLEM, TIMEOUT_S, saltmarsh, wait_for_step, witnessed_step


def test_commands_that_race_a_sigterm_apply_and_are_repeated_by_a_longer_replay(start_cluster, tmp_path):
    saving = ["--checkpoint-dir", str(tmp_path / "saved")]
    cluster = start_cluster(nodes=2, ranks=2, saltmarsh=[*PROBLEM, *saving], settings=PATIENT)
    with cluster.connect(timeout=TIMEOUT_S) as run:
        wait_for_step(run, 5)
        tickets = [run["water"].add("level", 0.01, region="town")]
        cluster.signal_simulation(signal.SIGTERM)
        while True:
            try:
                tickets.append(run["water"].add("level", 0.01, region="town"))
            except livesteer.Overloaded:
                continue
            except livesteer.BadRequest as error:
                assert "the run has ended" in str(error)
                break
        summary = cluster.wait_simulation()
        assert {(it.status, it.closing) for it in (ticket.wait() for ticket in tickets)} == {("applied", False)}
        assert witnessed_step(run) == summary["steps"]
    log, further = cluster.export_log(), summary["steps"] + 5
    assert saltmarsh("--replay", log, "--steps", summary["steps"])["checksum"] == summary["checksum"]
    resumed = saltmarsh("--replay", log, "--steps", further, "--resume", *saving)
    assert saltmarsh("--replay", log, "--steps", further)["checksum"] == resumed["checksum"]
