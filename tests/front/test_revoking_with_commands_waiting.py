"""Revoking a token refuses its commands at once, even those that the gateway has yet to let into the log."""

from __future__ import annotations

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import livesteer
from tests.support.deployment import deployment

ROUNDS = 6


@pytest.mark.parametrize("is_waiting", [True, False])
def test_nothing_is_logged_for_a_token_once_revoke_has_returned(tmp_path, is_waiting):
    with deployment(tmp_path) as site, ThreadPoolExecutor(1) as thread:
        site.init()
        site.roles()
        solver, values = site.solver(), np.ones((1200, 1200))
        with site.connect(timeout=60) as owner:
            for number in range(ROUNDS):
                user = f"ada{number}"
                site.must("livesteer", "token", "add", user, "--steer", "--out", f"{user}.json", "--dir", site.folder)
                with livesteer.connect(site.home / f"{user}.json", timeout=30) as run:
                    plate = run["plate"]
                    solver.send_signal(signal.SIGSTOP)  # a long step, in which only two large arrays are let in
                    plate.scatter("heat", values)
                    plate.scatter("heat", values)
                    third = thread.submit(plate.scatter, "heat", values) if is_waiting else None
                    time.sleep(0.5 + number / 10)
                    site.must("livesteer", "token", "revoke", user, "--dir", site.folder)
                    logged = owner.status().logged
                    solver.send_signal(signal.SIGCONT)
                    (third or thread.submit(plate.scatter, "heat", values)).exception()
                assert owner["plate"].set("heat", 0.0).wait().index == logged + 1
