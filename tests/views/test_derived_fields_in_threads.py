"""The manual asks only that a derived field's function be elementwise, and not that it be safe in threads."""

from __future__ import annotations

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
import pytest

import livesteer
from tests.solvers import work_array_model
from tests.support.deployment import ROOT, deployment


@pytest.mark.parametrize("at_once", [2, 1])
def test_two_clients_get_their_own_derived_fields(tmp_path, monkeypatch, at_once):
    monkeypatch.setenv("PYTHONPATH", str(ROOT))

    def watch(field: str) -> set[float]:
        seen: set[float] = set()
        with site.connect() as run:
            deadline = time.monotonic() + 6
            while time.monotonic() < deadline or not seen:
                with suppress(livesteer.Overloaded):
                    seen |= set(np.unique(run["sea"].window(field, shape=(512, 512)).value).tolist())
        return seen

    with deployment(tmp_path) as site:
        site.init("--own-cores", "--budget", 0.5)  # so that the agent answers
        site.roles()
        site.start("solver", sys.executable, work_array_model.__file__, env={"LIVESTEER_DIR": str(site.folder)})
        with ThreadPoolExecutor(at_once) as clients:
            seen = list(clients.map(watch, work_array_model.SPEEDS))
    assert seen == [{value} for value in work_array_model.SPEEDS.values()]
