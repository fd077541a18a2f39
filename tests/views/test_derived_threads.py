"""A derived field's function need not be safe in threads, and no event loop waits for it."""

from __future__ import annotations

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
import pytest

import livesteer
from livesteer.model.spec import Field
from livesteer.model.stacks import derive
from livesteer.model.view import TooSlow
from tests.solvers import work_array_model
from tests.support import ROOT
from tests.support.deployment import deployment

_work, _entered, _released = np.empty(1), threading.Event(), threading.Event()


def doubled(values):
    np.multiply(values, 2, out=_work)
    _entered.set()
    _released.wait(60)
    return _work


def test_calls_take_turns_and_keep_their_results():
    field = Field(derive=f"{__name__}:doubled", inputs=("h",))
    with ThreadPoolExecutor(2) as threads:
        calls = [threads.submit(derive, field, [np.array([value])]) for value in (1.0, 2.0)]
        assert _entered.wait(60)
        try:
            with pytest.raises(TooSlow):
                derive(field, [np.zeros(1)])
        finally:
            _released.set()
    assert [call.result().item() for call in calls] == [2, 4]


@pytest.mark.parametrize("at_once", [2, 1])
def test_two_clients_get_their_own_derived_fields(tmp_path, monkeypatch, at_once):
    """The manual asks only that a derived field's function be elementwise, and not that it be safe in threads."""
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
