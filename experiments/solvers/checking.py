"""What the checkers share. They use only what the manual describes."""

import contextlib
import pickle
import subprocess
import time
import traceback
from pathlib import Path

import numpy as np
import psutil

import livesteer


@contextlib.contextmanager
def running(folder, *arguments, verb="run"):
    with open(f"{folder}.log", "a") as log:
        job = subprocess.Popen(["livesteer", verb, "--dir", folder, *map(str, arguments)], stdout=log, stderr=log)
    try:
        while job.poll() is None:
            time.sleep(0.5)
            with contextlib.suppress(livesteer.SteeringError, OSError), livesteer.connect(folder, timeout=1) as run:
                if run.status().step:
                    break
        assert job.poll() is None, f"see {folder}.log"
        with livesteer.connect(folder, timeout=30) as run:
            yield run
            print("problems:", run.status().problems)
    finally:
        job.terminate()
        job.wait()


@contextlib.contextmanager
def dead_agent(folder):
    """It is frozen meanwhile, since one that is killed is back within a query's patience."""
    listed = subprocess.check_output(["livesteer", "ps", "--dir", folder], text=True).splitlines()
    agent = psutil.Process(next(int(line.split()[-1]) for line in listed if line.startswith("agent")))
    assert psutil.Process() in agent.parents()
    agent.suspend()
    try:
        yield
    finally:
        agent.kill()


def saved(folder, step):
    for _ in range(500):
        with contextlib.suppress(FileNotFoundError):
            return pickle.loads(Path(folder, str(step)).read_bytes())
        time.sleep(0.02)
    raise TimeoutError(step)


def same(what, got, own, tolerance=1e-10):
    got, own = np.ma.filled(np.ma.asarray(got, float), np.nan), np.asarray(own, float)
    if got.shape == own.shape and np.allclose(got, own, tolerance, tolerance, equal_nan=True):
        print("ok", what)
    else:
        print("WRONG", what, got.shape, own.shape, got.ravel()[:8], own.ravel()[:8])


@contextlib.contextmanager
def trying():
    try:
        yield
    except Exception:
        print("RAISED", traceback.format_exc(2)[-700:])
