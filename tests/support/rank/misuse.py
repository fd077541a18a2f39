"""The helpers that tests/rank/test_misuse.py shares with other tests."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import livesteer
from livesteer import UsageError
from tests.support import wait_until

MESH = {"domain": (0, 0, 2, 1), "cells": (8, 4), "fields": {"u": "m"}}


class Threads:
    """One rank of a communicator of threads."""

    def __init__(self, rank, slots, barrier):
        self.rank, self.size, self._slots, self._barrier = rank, len(slots), slots, barrier

    def _share(self, value):
        self._slots[self.rank] = value
        self._barrier.wait()
        everyones = list(self._slots)
        self._barrier.wait()
        return everyones

    def minimum(self, values):
        values[:] = np.min(self._share(values.copy()), axis=0)

    def broadcast(self, data, root):
        return self._share(data)[root]


def on_three_ranks(at_step, agree=True, steps=30):
    """Runs `at_step(steering, rank, step)` before each boundary. Returns each rank's error, or its last step."""
    slots, barrier = [None] * 3, threading.Barrier(3, timeout=60)

    def rank_main(rank):
        try:
            with livesteer.attach(Threads(rank, slots, barrier)) as steering:
                for step in range(1, steps + 1):
                    time.sleep(0.01)
                    step = at_step(steering, rank, step) or step
                    if agree:
                        steering.agree(1.0)
                    steering.apply(step)
                    steering.publish(step, 0.0)
        except UsageError as error:
            return str(error)
        return step

    with ThreadPoolExecutor(3) as threads:
        return list(threads.map(rank_main, range(3)))


def keep_stepping(steering, change, steps=10**9):
    def advance():
        time.sleep(0.03)
        change()
        steering.agree(1.0)
        steering.apply(steering.step + 1)
        steering.publish(steering.step, 0.0)
        return steering.step >= steps

    wait_until(advance)
