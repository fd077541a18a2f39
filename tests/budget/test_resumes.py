"""A script goes on sending writes between a crash and the resume. The solver times its own calls to the library."""

from __future__ import annotations

import json
import sys
import time
from contextlib import suppress

import pytest

import livesteer
from tests.support import SOLVERS
from tests.support.deployment import deployment, until


@pytest.mark.parametrize("sent", ["while dead", "after the resume"])
def test_commands_around_a_resume_keep_within_the_budget(tmp_path, sent):
    def start(name: str):
        return site.start(name, "mpiexec", "-n", 4, sys.executable, program, env={"LIVESTEER_DIR": str(site.folder)})

    def send_for(seconds: float) -> int:
        end, acked = time.monotonic() + seconds, 0
        while time.monotonic() < end:
            with suppress(livesteer.Overloaded):
                acked += bool(run["water"].dredge())
        return acked

    program = SOLVERS / "timed_crash.py"
    with deployment(tmp_path) as site:
        site.init()
        site.roles()
        first = start("first")
        with site.connect() as run:
            for _ in range(3):  # so that the gateway knows what one costs
                run["water"].dredge().wait()
            (tmp_path / "crash").touch()
            first.wait(60)
            until(lambda: run.status().state == "dead", "the death to be seen")
            acked = send_for(5) if sent == "while dead" else 0
            start("second")
            site.connect(attempt=2).close()
            acked += 0 if sent == "while dead" else send_for(5)
            time.sleep(5)  # any savings are spent by now
            began = time.monotonic()
            send_for(10)
            status = run.status()
        rows = [json.loads(it) for it in site.output("second").splitlines()[:-1] if it.startswith("[")]
        rows = [it for it in rows if it[0] > began]
        added = sum(it[2] for it in rows) / sum(it[1] for it in rows)
        print(f"{acked} acked; {added:.1%} added;", status)
        assert added < 0.12
