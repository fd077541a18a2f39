"""The manual says that an export never replaces one that holds more."""

from __future__ import annotations

import pytest

from livesteer.log import read_script
from tests.support.deployment import SOLVER, deployment, until


@pytest.mark.parametrize("second_start", ["forgets --resume", "resumes"])
def test_an_export_keeps_its_commands(tmp_path, second_start):
    with deployment(tmp_path) as site:
        start = ("livesteer", "run", "--dir", site.folder)
        export = ("livesteer", "history", "--dir", site.folder, "--export", "commands.sqlite")
        job = site.start("run", *start, "--", *SOLVER, "--save", "checkpoint")
        until((site.folder / "connection.json").exists, "the run to start")
        with site.connect() as run:
            for number in range(3):
                step = run["tally"].command("note", number=number).wait().step
        site.end(job)
        site.must(*export)

        solver = (*SOLVER, "--last", step + 200)
        if second_start == "resumes":
            site.must(*start, "--resume", "--", *solver, "--resume", "checkpoint")
        else:
            site.must(*start, "--", *solver)
        site.call(*export)
        assert len(read_script(site.home / "commands.sqlite").entries) == 3
