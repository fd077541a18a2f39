"""The stencil example, `livesteer run`, and the tutorial as a reader would type it."""

import re
import shlex
import signal
import subprocess
import sys
import urllib.request
from contextlib import contextmanager

import numpy as np

import livesteer
from tests.examples.support import EXAMPLES, ROOT, blocks
from tests.support import wait_until

STENCIL = EXAMPLES / "stencil.py"
MARK = "  # steering"


def output_of(*command, cwd):
    done = subprocess.run(command, cwd=cwd, capture_output=True, text=True, timeout=300)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


@contextmanager
def in_a_terminal(command, folder, status=128 + signal.SIGTERM):
    """Yields what it has printed once the simulation is stepping, and ends it with Ctrl-C, which it doesn't handle."""
    screen = folder / "screen.txt"
    with screen.open("w") as file, subprocess.Popen(command, cwd=folder, stdout=file, stderr=file) as process:
        try:
            wait_until(lambda: "Output" in screen.read_text() or process.poll() is not None, 300)
            assert process.poll() is None, screen.read_text()
            with livesteer.connect(folder / "run", timeout=60) as run:
                wait_until(lambda: run.status().step)
            yield screen
        finally:
            process.send_signal(signal.SIGINT)
    assert process.returncode == status, screen.read_text()


def test_the_tutorial_shows_the_examples_own_14_lines():
    added = [line.removesuffix(MARK) for line in STENCIL.read_text().splitlines() if line.endswith(MARK)]
    shown = [line for line in blocks("tutorial.md", "python stencil").splitlines() if line]
    assert [line for line in shown if not line.startswith(("for step", "    ..."))] == added
    assert len(added) <= 14


def test_steering_leaves_the_numbers_alone(tmp_path):
    plain = tmp_path / "plain.py"
    plain.write_text("".join(line for line in STENCIL.read_text().splitlines(True) if MARK not in line))
    expected = output_of("mpiexec", "-n", "2", sys.executable, plain, "100", cwd=tmp_path)
    assert expected.startswith("mean temperature 20.0")
    assert output_of("mpiexec", "-n", "2", sys.executable, STENCIL, "100", cwd=tmp_path) == expected
    assert expected in output_of("livesteer", "run", "-n", "2", "python", STENCIL, "100", cwd=tmp_path)


def test_the_tutorial_runs_as_written(tmp_path):
    (tmp_path / "examples").symlink_to(ROOT / "examples")
    with in_a_terminal(shlex.split(blocks("tutorial.md", "sh start")), tmp_path) as screen:
        assert "burner" in output_of("bash", "-ec", blocks("tutorial.md", "sh"), cwd=tmp_path)
        assert "degC at step" in output_of(sys.executable, "-c", blocks("tutorial.md", "python"), cwd=tmp_path)
        with livesteer.connect(tmp_path / "run", timeout=60) as run:
            assert [it.outcome.status for it in run.history()] == ["applied"] * 3
            wait_until(lambda: run.outcome(2).pieces == 2)
            wait_until(lambda: run["plate"].max("temperature", region=(1, 0, 2, 1)).value > 25)
            hottest = run["plate"].max("temperature", region=(1, 0, 2, 1))
            assert np.allclose(hottest.position, (1.5, 0.5), atol=0.003)
        asking = re.search(r"Console .*(livesteer console.*)", screen.read_text())[1]
        with urllib.request.urlopen(output_of(*shlex.split(asking), cwd=tmp_path).strip()) as page:
            assert b"Livesteer" in page.read()


def test_the_tutorials_checked_run_passes_until_a_line_is_deleted(tmp_path):
    (tmp_path / "examples").mkdir()
    for deleted, expected in (("", "found no breach in 50 steps"), ("steering.writing(u)", "(found after step 2)")):
        (tmp_path / "examples/stencil.py").write_text(STENCIL.read_text().replace(deleted, ""))
        command = ["bash", "-ec", blocks("tutorial.md", "sh check")]
        done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=300)
        assert bool(done.returncode) == bool(deleted) and expected in done.stderr, done.stderr


def test_run_finds_a_module_beside_the_script_and_can_stay(tmp_path):
    command = ["livesteer", "run", "--stay", "--", "python", EXAMPLES / "anuga/river.py", "2"]
    with in_a_terminal(command, tmp_path, 0) as screen, livesteer.connect(tmp_path / "run", timeout=60) as run:
        wait_until(lambda: "The command log is" in screen.read_text())
        wait_until(lambda: run["triangles"].sum("depth").ended)
        assert f"{run['triangles'].sum('depth').value:.1f} m3\nThe command log" in screen.read_text()


def test_run_fails_when_the_command_does(tmp_path):
    for command, message in ((["python", "-c", "1 / 0"], "ZeroDivisionError"), (["model.py"], "python SCRIPT")):
        done = subprocess.run(["livesteer", "run", *command], cwd=tmp_path, capture_output=True, text=True)
        assert done.returncode and message in done.stderr


def test_a_resumed_or_replayed_run_applies_its_commands_again(tmp_path):
    command = ["livesteer", "run", "-n", "2", "python", STENCIL]
    with in_a_terminal(command, tmp_path) as screen, livesteer.connect(tmp_path / "run", timeout=60) as run:
        run["burner"].set(power=50)
        steps = str(run["plate"].add("temperature", 8, region=(0.5, 0.25, 1.5, 0.75)).wait().step + 5)
    log = re.search(r"The command log is (.*)", screen.read_text())[1]
    replaying = STENCIL.read_text().replace("attach(comm)", f"attach(comm, replay={log!r})")
    replayed = output_of(sys.executable, "-c", replaying, steps, cwd=tmp_path)
    resumed = output_of("livesteer", "run", "--resume", "python", STENCIL, steps, cwd=tmp_path)
    means = [float(re.search(r"mean temperature (.*)", text)[1]) for text in (replayed, resumed)]
    assert means[0] > 22 and abs(means[0] - means[1]) < 1e-10


def test_run_keeps_the_users_own_files_in_its_folder(tmp_path):
    (tmp_path / "processes").mkdir()
    (tmp_path / "processes/erosion.py").write_text("rate = 1")
    output_of("livesteer", "run", "--dir", ".", "true", cwd=tmp_path)
    assert (tmp_path / "processes/erosion.py").read_text() == "rate = 1"


def test_run_finds_the_modules_of_python_m_whatever_its_arguments(tmp_path):
    (tmp_path / "model.py").write_text("import os; print(os.environ['PYTHONPATH'])")
    output = output_of("livesteer", "run", "--", "python", "-m", "model", "cases/deck.py", cwd=tmp_path)
    assert str(tmp_path.resolve()) in re.split("[:\n]", output)
