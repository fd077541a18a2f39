"""Whole programs under LIVESTEER_CHECK=1: sound ones pass, in every language, and broken ones end on all ranks."""

import shutil
import subprocess
import sys
from contextlib import suppress

import pytest

import livesteer
from tests.embed.support import EXAMPLES, HERE, SYSTEM_PATH, config, run
from tests.support import ROOT, SOLVERS, wait_until
from tests.support.embed.examples import start

PASSED = "LIVESTEER_CHECK: found no breach"
STENCIL = EXAMPLES / "stencil.py"


@pytest.fixture(autouse=True)
def checked(monkeypatch, tmp_path_factory):
    monkeypatch.setenv("LIVESTEER_CHECK", "1")
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path_factory.getbasetemp() / "cache"))


def attempt(*words, cwd):
    done = subprocess.run(list(map(str, words)), cwd=cwd, capture_output=True, text=True, timeout=300)
    return done.returncode, done.stdout + done.stderr


def passes(*words, cwd):
    code, said = attempt(*words, cwd=cwd)
    assert code == 0 and PASSED in said and "be broken" not in said, said
    return said


def output_of(cluster):
    return "".join(it.read_text() for it in cluster.folder.glob("runs/*/output/*.log"))


@pytest.mark.parametrize("asked_on", [0, 1])
def test_one_rank_with_the_variable_checks_all(tmp_path, monkeypatch, asked_on):
    monkeypatch.delenv("LIVESTEER_CHECK")

    def job(program):
        ranks = [["-n", 1, "env", f"LIVESTEER_CHECK={int(it == asked_on)}", sys.executable, program] for it in (0, 1)]
        return "mpiexec", *ranks[0], 20, "--in-place", ":", *ranks[1], 20, "--in-place"

    unchecked = run("mpiexec", "-n", 2, sys.executable, STENCIL, 20, cwd=tmp_path)
    assert unchecked in passes(*job(STENCIL), cwd=tmp_path)
    (tmp_path / "silent.py").write_text(STENCIL.read_text().replace("steering.writing(u)", "pass"))
    code, said = attempt(*job("silent.py"), cwd=tmp_path)  # With no `-m mpi4py`, a rank that didn't raise would hang.
    assert code and said.count('"announced writes" is broken') == 2, said


@pytest.mark.parametrize("options", ["lent", "copied", "shared", "shared --in-place"])
def test_saltmarsh_is_sound_under_its_commands(start_cluster, options):
    saltmarsh = ["--patches", "64", "--patch-size", "8", "--witness", "--frames", *options.split()]
    cluster = start_cluster(nodes=1, ranks=2, saltmarsh=saltmarsh, budget=1, settings={"allow_pause": True})
    with cluster.connect(timeout=60) as client:
        water = client["water"]
        for send in [
            lambda: water.refine(region="town", levels=2),
            lambda: water.upheaval(fraction=0.5),
            lambda: water.set("bed", -3.0, region="town"),
            lambda: water.add("level", 1.0),
            lambda: water.reset(region="estuary"),
            lambda: client["gauges"].create(at=(5000, 3000), id=77),
            lambda: client["breach"].follow("inflow", [0, 1e6], [0, 100]),
            client.pause,
            lambda: water.add("level", 1.0, region="town"),
            client.proceed,
            lambda: client["gauges"].delete(id=77),
        ]:
            outcome = send().wait()
            assert outcome.status == "applied"
        wait_until(lambda: water.max("speed").step > outcome.step + 8)
    cluster.end_simulation()
    assert PASSED in (said := output_of(cluster)) and "be broken" not in said


@pytest.mark.parametrize("example", ["anuga/river.py", "veros/channel.py"])
def test_the_python_examples_are_sound(tmp_path, monkeypatch, example):
    monkeypatch.setenv("JAX_DISABLE_MOST_OPTIMIZATIONS", "1")
    passes(sys.executable, EXAMPLES / example, 12, cwd=tmp_path)


def test_bmi_models_are_sound(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(ROOT))
    (tmp_path / "zoo").touch()
    passes(sys.executable, "-m", "livesteer.bmi", "--until", 5, "tests.bmi.models:Zoo", "zoo", cwd=tmp_path)


def test_the_c_example_is_sound(start_cluster, tmp_path):
    run("mpicc", "-O2", EXAMPLES / "c/lamp.c", *config(), "-o", "lamp", cwd=tmp_path)
    cluster = start(start_cluster, tmp_path, "mpiexec", "lamp", budget=1)
    with cluster.connect(timeout=60) as client:
        client["plate"].add("heat", 1).wait()
        assert client["plate"].quench(region=(0, 0, 1, 1), to=-5).wait().status == "applied"
        client["lamp"].save().wait()
        client["lamp"].stop()
        cluster.wait_simulation()
    assert PASSED in (said := output_of(cluster)) and "be broken" not in said


def test_the_fortran_example_is_sound(start_cluster, tmp_path):
    mpifort, mpiexec = (shutil.which(name, path=SYSTEM_PATH) for name in ("mpifort", "mpiexec"))
    sources = *config("--fortran-mpi"), EXAMPLES / "fortran/pond.f90"
    run(mpifort, "-ffpe-trap=invalid,zero,overflow", *sources, *config("--libs"), "-o", "pond", cwd=tmp_path)
    cluster = start(start_cluster, tmp_path, mpiexec, "pond", budget=1)
    with cluster.connect(timeout=60) as client:
        assert client["water"].splash(at=(40, 20), height=0.5).wait().status == "applied"
        client["water"].set("u", 0.25, region=[10, 15, 20, 25]).wait()
        client["paddle"].stop()
        cluster.wait_simulation()
    assert PASSED in (said := output_of(cluster)) and "be broken" not in said


def test_a_handler_in_c_that_writes_with_no_edit(start_cluster, tmp_path):
    run("cc", *config("--cflags"), HERE / "spilling.c", *config("--libs"), "-o", "solver", cwd=tmp_path)
    cluster = start_cluster(nodes=1, budget=0.5, command=[str(tmp_path / "solver")])
    with cluster.connect(timeout=60) as client:
        assert client["water"].command("spill", says=True).wait().status == "failed"
        assert "is broken" not in output_of(cluster)
        client["water"].command("spill", says=False)
        wait_until(lambda: '"writes through edit" is broken' in output_of(cluster))


@pytest.mark.parametrize(("survey", "revise"), [("7", ""), ("9", ""), ("9", "1")])
def test_a_handler_that_writes_otherwise_in_a_resume(start_cluster, tmp_path, survey, revise):
    (path := tmp_path / "survey.txt").write_text("7")
    solver = [sys.executable, str(SOLVERS / "file_reading.py"), str(path)]
    with subprocess.Popen(["livesteer", "run", "--", *solver], cwd=tmp_path) as first:
        with wait_until(lambda: connected(tmp_path / "run")) as client:
            client["pond"].command("load")
        assert first.wait(120) == 0
    path.write_text(survey)
    if revise:
        subprocess.run(["livesteer", "branch", "new", "--take-over"], cwd=tmp_path, check=True)
    code, said = attempt(
        "livesteer", "run", "--dir", "new" if revise else "run", "--resume", "--", *solver, cwd=tmp_path
    )
    assert bool(code) == (survey == "9" and not revise), said
    assert ('"repeatable handlers" is broken: pond.load' if code else PASSED) in said


def connected(folder):
    with suppress(livesteer.SteeringError):
        return livesteer.connect(folder, timeout=60)
