"""Programs that close too late, never, or with no memory to spare."""

from __future__ import annotations

import subprocess
import sys

import livesteer
from tests.support import wait_until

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


CRAMPED = """
import time
import livesteer
from livesteer.frames import room

steer = livesteer.attach()
pond = steer.mesh("pond", domain=(0, 0, 1, 1), cells=(1200, 1200), fields={"level": livesteer.Field("m")})
pond.set_layout([0], [(0, 0)], [(1200, 1200)])
level = steer.empty((1, 1200, 1200))
level[...] = 20
pond["level"] = lambda: level
for step in range(1, 21):
    steer.end_step(step, step / 10, last=step == 20)
room.limits = lambda: [(0, 1 << 30)]
steer.close()
level[...] = -1
open(__file__ + ".closed", "w").close()
time.sleep(600)
"""


def test_the_last_step_keeps_a_lent_field_that_closing_had_no_room_to_copy(start_cluster, tmp_path):
    (solver := tmp_path / "solver.py").write_text(CRAMPED)
    cluster = start_cluster(nodes=1, ranks=1, command=[sys.executable, str(solver)])
    wait_until((tmp_path / "solver.py.closed").exists)
    with livesteer.connect(cluster.connection, timeout=60) as run:
        least = run["pond"].min("level")
    assert (least.step, least.value) == (20, 20) and list(cluster.folder.glob("runs/*/waiting/*/last-*"))
