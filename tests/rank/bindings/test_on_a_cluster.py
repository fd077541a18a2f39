"""Arrays that are shared, swapped or written to unannounced, as a client of a running cluster finds them."""

import threading
import time
from contextlib import contextmanager
from types import SimpleNamespace

import numpy as np
import pytest

import livesteer
from livesteer import Field
from livesteer.launch import LocalCluster
from tests.support import wait_until

GRID = {"domain": (0, 0, 64, 64), "cells": (64, 64)}


@contextmanager
def running(folder, declare):
    """`declare(steering)` returns what to do in each step. Yields a client, and an event that hangs the solver."""
    hang, end = threading.Event(), threading.Event()

    def solve():
        with livesteer.attach(folder=cluster.folder, node="node0") as steering:
            advance = declare(steering)
            while not end.is_set():
                time.sleep(0.02)
                advance(steering.step + 1)
                if hang.is_set():
                    end.wait()
                steering.agree(1.0)
                steering.apply(steering.step + 1)
                steering.publish(steering.step, 0.0)

    with LocalCluster(folder, nodes=1, saltmarsh=None) as cluster, cluster.connect(timeout=30) as run:
        solver = threading.Thread(target=solve)
        solver.start()
        try:
            wait_until(lambda: (run.status().step or 0) > 5)
            yield run, hang
        finally:
            end.set()
            solver.join()


def test_an_array_in_place_is_queried_written_gathered_and_inspected_after_a_hang(tmp_path):
    def declare(steering):
        grid = steering.mesh(
            "grid", **GRID, fields={"age": Field("steps", writable=True), "u": Field("m", writable=True)}
        )
        grid.set_layout(0, (0, 0), (64, 64))
        age = steering.share(np.zeros((64, 64)))
        u = steering.share(np.zeros((64, 64), order="F"))
        grid["age"] = lambda: age
        grid["u"] = lambda: u

        def advance(step):
            steering.writing()
            age[...] = step
            age[0, 0] += u[0, 0]

        return advance

    with running(tmp_path, declare) as (run, hang):
        grid = run["grid"]
        for _ in range(30):
            reply = grid.window("age")
            assert (reply.value == reply.step).all()
        gathered = grid.gather("age")
        assert (gathered.value == gathered.step).all()
        grid.add("u", 0.5).wait()
        wait_until(lambda: grid.max("age").value % 1 == 0.5)  # the solver's own array has had the command
        assert run.status().lane == "frames" and not run.status().problems
        hang.set()
        wait_until(lambda: run.status().state != "running")
        last = grid.min("age", last_kept=True)
        assert last.value == last.step >= gathered.step


@pytest.mark.parametrize("lane", ["", "boundary"])
def test_swapped_and_overwritten_arrays_give_right_answers_and_the_run_goes_on(tmp_path, monkeypatch, lane):
    monkeypatch.setenv("LIVESTEER_LANE", lane)
    state = SimpleNamespace(**{name: np.zeros((64, 64)) for name in ("followed", "dropped", "h", "g")}, careless=False)

    def declare(steering):
        fields = dict.fromkeys(("followed", "dropped", "swapped"), Field("m", writable=True))
        grid = steering.mesh(
            "grid", **GRID, fields=fields | dict.fromkeys(("bed", "wall"), Field(static=True, writable=True))
        )
        grid.set_layout(0, (0, 0), (64, 64))
        grid["followed"] = lambda: state.followed
        grid["dropped"] = lambda: state.dropped
        grid["swapped"] = lambda: state.h
        grid["bed"] = bed = np.zeros((64, 64))
        grid["wall"] = wall = np.zeros((64, 64))

        def advance(step):
            state.followed = np.full((64, 64), step + state.followed[0, 0] % 1)
            state.h, state.g = np.add(state.h, 1, out=state.g), state.h
            if state.careless:
                wall[17, 40] = 3
                state.dropped, bed[...] = state.dropped + 1, step

        return advance

    with running(tmp_path, declare) as (run, _):
        grid = run["grid"]
        grid.add("followed", 0.5).wait()
        assert grid.max("dropped").value == 0
        state.careless = True
        wait_until(lambda: grid.max("dropped").value)
        assert grid.max("wall").value == grid.gather("wall").value.sum() == 3
        followed, bed = grid.max("followed"), grid.max("bed")
        assert (followed.value, bed.value) == (followed.step + 0.5, bed.step)
        for name in ("dropped", "swapped"):
            assert grid.add(name, 0.25).wait().status == "applied"
            assert grid.max(name).value % 1 == 0.25
        for _ in range(4):
            swapped = grid.max("swapped")
            assert swapped.value == swapped.step + 1.25
        assert run.status().state == "running"
