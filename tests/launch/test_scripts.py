"""Job scripts that once lost a save or a status. Each is refused inside `livesteer run`, and works around it."""

from __future__ import annotations

import os
import shutil
import signal
import sys
from contextlib import suppress

import pytest

from tests.launch.support import PROGRAMS, SAVED, SAVER, job_in
from tests.support.deployment import until

TELL = "sleep 0.3; kill $(jobs -p); touch told; wait"
NEXT = "echo next >> events"
DRIVER = "import os, signal, time; from subprocess import *; SOLVER = os.environ['SOLVER'].split()\n"
PYTHON_NEXT = "open('events', 'a').write('next')"

# Each row is the program that reads the script, and the script. A trap that signals the solver then touches `told`.
SCRIPTS = {
    "plain": ("bash", f"$SOLVER\n{NEXT}"),
    "loop": ("dash", "for case in a b; do $SOLVER; done"),
    "subshell": ("bash", "trap 'touch copied' TERM\n(cd .; $SOLVER; date)"),
    "inner script": ("bash", "trap : TERM\nbash -c '$SOLVER; date'"),
    "captured output": ("bash", f"result=$($SOLVER)\n{NEXT}"),
    "all output through tee": ("bash", f"exec > >(tee log) 2>&1\n$SOLVER\n{NEXT}"),
    "output through gzip": ("bash", "$SOLVER | tee >(gzip > log)\ndate"),
    "output through a fifo": ("bash", "mkfifo lines\n$SOLVER > lines &\nwhile read line; do :; done < lines"),
    "input through zcat": ("bash", "head -c 9M /dev/zero | gzip | zcat | $SOLVER\ndate"),
    "bash's trap on EXIT": ("bash", f"trap 'touch copied' EXIT\n$SOLVER\n{NEXT}"),
    "dash's trap on EXIT (394)": ("dash", f"trap 'touch copied' EXIT\n$SOLVER\n{NEXT}"),
    "traps on TERM and EXIT": ("bash", "trap 'touch cleaned' EXIT INT TERM\n$SOLVER"),
    "a script under flock": ("flock lock bash", f"$SOLVER\n{NEXT}"),
    "a trap that leaves": ("bash", "trap exit TERM\n$SOLVER &\nwait $!"),
    "a trap that signals and leaves": ("bash", "trap 'sleep 2; kill $!; touch told; exit' TERM\n$SOLVER &\nwait"),
    "a trap that signals its group": ("bash", "trap 'trap : TERM; kill 0; touch told' TERM\n$SOLVER &\nwait"),
    "a trap that signals a subshell": ("bash", "trap 'kill $!; touch told' TERM\n(cd .; $SOLVER; date) &\nwait"),
    "a watching loop": ("bash", "set -e; trap 'touch STOP' TERM\n$SOLVER &\nwhile kill -0 $!; do sleep 1; done"),
    "background": ("bash", f"trap '{TELL}' TERM\n$SOLVER &\nwait"),
    "job control (390)": ("bash", f"set -m\ntrap '{TELL}' TERM\n$SOLVER | tee log &\nwait"),
    "a slow trap (412)": ("bash", f"trap 'sleep 2; {TELL}' TERM\n$SOLVER | tee log &\nwait"),
    "timeout with a kill (412)": ("bash", "touch input\ntrap : TERM\ntimeout -k 0.5 1h $SOLVER < input"),
    "timeout in the background": ("bash", f"trap '{TELL}' TERM\ntimeout -k 60 1h $SOLVER | tee log &\nwait"),
    "timeout in a loop (514)": (
        "bash",
        f"trap '{TELL}; exit' TERM\nwhile read case; do timeout 1h $SOLVER & wait; done < <(echo a)",
    ),
    "timeout around the script": ("timeout 1h bash", "$SOLVER\ndate"),
    "timeout around a wrapper (361)": ("bash", "timeout 1h sh -c '$SOLVER; date'\ndate"),
    "a helper in a timed wrapper (515)": ("bash", "timeout 1h sh -c 'tail -f events & $SOLVER & wait'\ndate"),
    "a driver": (sys.executable, f"{DRIVER}run(SOLVER, check=True); {PYTHON_NEXT}"),
    "a driver that reads (424)": (sys.executable, f"{DRIVER}run(SOLVER, capture_output=True); {PYTHON_NEXT}"),
    "a driver that polls (428)": (sys.executable, f"{DRIVER}import numpy; run(SOLVER, timeout=3600); {PYTHON_NEXT}"),
    "a driver with a handler": (
        sys.executable,
        f"{DRIVER}solver = Popen(SOLVER)\n"
        "signal.signal(signal.SIGTERM, lambda *_: (time.sleep(0.3), solver.terminate(), open('told', 'w')))\n"
        "solver.wait()",
    ),
}


@pytest.fixture(params=SCRIPTS)
def script(request, tmp_path) -> list[str]:
    reader, text = SCRIPTS[request.param]
    if not shutil.which(reader.split()[0]):
        pytest.skip(f"it needs {reader}")
    (tmp_path / "job").write_text(f"{text}\n")
    return [*reader.split(), "job"]


def test_inside_it_is_refused_with_the_cure_before_any_step(tmp_path, script):
    with job_in(tmp_path) as job:
        assert job.run("--", *script, SOLVER=" ".join(SAVER)).wait(90) == 2
        assert "write `livesteer run --` on the solver's own line" in job.site.output("run")
        assert "ready" not in job.events() and "next" not in job.events()


def test_outside_it_gives_one_sigterm_a_whole_save_and_the_ranks_status(tmp_path, script):
    """The script, its `timeout` and `livesteer run` are all told, so that signals come by every way."""
    with job_in(tmp_path) as job:
        run = f"{sys.executable} {PROGRAMS / 'recorded.py'} run --shm-dir {job.site.shm} --"
        outer = job.site.start("job", *script, env={"SOLVER": f"{run} {' '.join(SAVER)} 7"})
        job.wait_for("ready")
        outer.terminate()
        if "told" in (tmp_path / "job").read_text():
            until((tmp_path / "told").exists, "the trap")
        for timer in [it for it in job.seen if it.is_running() and it.name() == "timeout"]:
            if "-k" not in timer.cmdline():  # Such a one would kill `livesteer run`, as it was asked to.
                with suppress(ProcessLookupError):
                    os.kill(timer.pid, signal.SIGALRM)
        os.kill(int((tmp_path / "pid").read_text()), signal.SIGTERM)
        job.wait_for("TERM")
        job.release()
        until((tmp_path / "status").exists, "the status")
        assert (job.events()[:3], (tmp_path / "status").read_text()) == (SAVED, "7")
