"""A program that leaves its closing to Python's exit ends, with no traceback."""

from __future__ import annotations

import subprocess
import sys

SOLVER = """
import livesteer

class Solver:
    def __init__(self):
        self.steer = livesteer.attach()
        self.knobs = self.steer.parameters("knobs", rate=livesteer.Param(1.0))
        self.steer.on_access(self.show)

    def show(self):
        self.knobs["rate"]

    def __del__(self):
        self.steer.close()
        print("returned", flush=True)

solver = Solver()
for step in range(5):
    solver.steer.end_step(step, step / 10)
"""


def run(folder, *words):
    return subprocess.run([sys.executable, *words], cwd=folder, capture_output=True, text=True, timeout=120, check=True)


def test_a_solver_that_closes_as_python_exits_is_told_so_and_a_reader_need_not_close(tmp_path):
    (tmp_path / "solver.py").write_text(SOLVER)
    done = run(tmp_path, "-m", "livesteer", "run", sys.executable, "solver.py")
    said = done.stdout + done.stderr
    assert "call it in the program" in said and "returned" in said and "Traceback" not in said
    read = run(tmp_path, "-c", "import livesteer; ended = livesteer.open(); print(ended)")
    assert read.stdout and not read.stderr
