"""With no command, a solver that has Livesteer computes what its plain twin does, bit for bit.

Each solver limits the growth of its time step, and resizes its arrays or moves its domain. It takes a given number of
steps, and more while its folder has a file named `hold`. Each step adds a line of exact numbers to the file `trace`.
"""

from __future__ import annotations

import sys
from contextlib import suppress
from importlib.util import find_spec

import pytest

from livesteer import BadRequest
from tests.embed.support import STRICT, config, run
from tests.support import ROOT, SOLVERS, wait_until
from tests.support.embed.amrex import built, needs_amrex

TWINS = SOLVERS / "twins"
STEPS = 25
needs_torch = pytest.mark.skipif(not find_spec("torch"), reason="`make test-torch` installs PyTorch")
KINDS = [
    "c",
    "fortran",
    pytest.param("amrex", marks=needs_amrex),
    "bmi",
    "jax",
    pytest.param("torch", marks=needs_torch),
]


@pytest.fixture
def solver(kind, tmp_path, tmp_path_factory, monkeypatch):
    """A function that gives the command for a mode and a number of steps."""
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path_factory.getbasetemp() / "cache"))
    monkeypatch.setenv("PYTHONPATH", str(ROOT), prepend=":")
    if kind == "amrex":
        habits = built(tmp_path_factory).habits
        return lambda mode, steps: [*habits, "move_int=200", f"plain={mode == 'plain':d}", f"steps={steps}"]
    if kind == "c":
        run("cc", *STRICT, TWINS / "dust.c", *config(), "-lm", "-o", "solver", cwd=tmp_path)
    if kind == "fortran":
        run(
            "gfortran", "-O2", *config("--fortran"), TWINS / "dust.f90", *config("--libs"), "-o", "solver", cwd=tmp_path
        )
    scripts = {"bmi": [TWINS / "river.py"], "jax": [TWINS / "dust.py", "jax"], "torch": [TWINS / "dust.py", "torch"]}
    program = [sys.executable, *scripts[kind]] if kind in scripts else [tmp_path / "solver"]
    return lambda mode, steps: [*program, mode, str(steps)]


def ask(client, kind):
    """A few kinds of question, at several steps."""
    name, field = {"amrex": ("amr", "heat"), "bmi": ("grid0", "depth")}.get(kind, ("dust", "mass"))
    steps = set()

    def has_seen_enough():
        with suppress(BadRequest):  # A move of AMReX's domain refuses what is on its way.
            target = client.objects()[name]
            steps.update([target.max(field).step, target.sum(f"2 * {field}").step, target.gather(field).step])
        return len(steps) > 3

    wait_until(has_seen_enough)


@pytest.mark.parametrize("kind", KINDS)
def test_a_solver_computes_what_its_plain_twin_does(kind, solver, start_cluster, tmp_path):
    def trace_of(mode, steps, **env):
        run(*solver(mode, steps), cwd=tmp_path, **env)
        return (tmp_path / "trace").read_text().splitlines()

    traces = {"unsteered": trace_of("steered", STEPS), "checked": trace_of("steered", STEPS, LIVESTEER_CHECK="1")}
    for name, checks in (("idle", "0"), ("queried", "0"), ("queried and checked", "1")):
        if name != "idle":
            (tmp_path / "hold").touch()
        command = ["env", "-C", tmp_path, f"LIVESTEER_CHECK={checks}", *solver("steered", STEPS)]
        cluster = start_cluster(nodes=1, ranks=1, command=command, wait=name != "idle")
        if name != "idle":
            with cluster.connect(timeout=60) as client:
                ask(client, kind)
            (tmp_path / "hold").unlink()
        cluster.wait_simulation()
        traces[name] = (tmp_path / "trace").read_text().splitlines()

    plain = trace_of("plain", max(map(len, traces.values())))
    for name, trace in traces.items():
        assert len(trace) >= STEPS and trace == plain[: len(trace)], name
