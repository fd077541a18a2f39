"""Under `livesteer run`, a job script in Python ends as one in bash does."""

from __future__ import annotations

import sys
from collections.abc import Iterator

import pytest

from tests.found.deployment_support import Deployment, deployment, until
from tests.found.test_scripts_under_the_launcher import NEXT, SAVED, SOLVER, events

START = f"{sys.executable} solver.py"
RUN = f"import subprocess; subprocess.run({START.split()!r}, check=True)"
RUN_BY_SHELL = f"import subprocess; subprocess.run({f'cd . && {START} > log; exit $?'!r}, shell=True, check=True)"


@pytest.fixture
def site(tmp_path) -> Iterator[Deployment]:
    with deployment(tmp_path) as site:
        (site.home / "solver.py").write_text(SOLVER)
        (site.home / "events").touch()
        yield site


def end(site: Deployment, language: str, script: str) -> int:
    program = sys.executable if language == "python" else language
    job = site.start("run", "livesteer", "run", "--shm-dir", site.shm, "--", program, "-c", script)
    until(lambda: "ready" in events(site), "the solver")
    job.terminate()
    return job.wait(45)


@pytest.mark.parametrize("language", ["bash", "python"])
def test_its_next_line_never_starts(site, language):
    scripts = {"bash": f"{START}; {NEXT}", "python": f"{RUN}; open('events', 'a').write('next')"}
    end(site, language, scripts[language])
    assert events(site) == SAVED


@pytest.mark.parametrize("way", ["directly", "by a shell"])
def test_a_good_save_is_no_failure(site, way):
    assert (end(site, "python", RUN if way == "directly" else RUN_BY_SHELL), events(site)) == (0, SAVED)


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="bug 424: a driver that reads its solver is not paused")
def test_the_next_line_never_starts_though_it_reads_the_solvers_output(site):
    reading = RUN.replace("check=True", "capture_output=True")
    end(site, "python", f"{reading}; open('events', 'a').write('next')")
    assert events(site) == SAVED
