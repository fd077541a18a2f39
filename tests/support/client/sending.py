"""The helpers that tests/client/test_sending.py shares with other tests."""

from __future__ import annotations

import json
import shutil
from collections.abc import Iterator
from typing import Any

import numpy as np
import pytest

from tests.support.deployment import under_run


@pytest.fixture(scope="module")
def site(tmp_path_factory) -> Iterator[Any]:
    with under_run(tmp_path_factory.mktemp("clients"), "sea_and_decks.py") as site:
        yield site


@pytest.fixture
def run(site) -> Iterator[Any]:
    with site.connect() as run:
        yield run


@pytest.fixture
def page(site, run) -> Iterator[Any]:
    playwright = pytest.importorskip("playwright.sync_api")
    program = next(filter(None, map(shutil.which, ("chromium-headless-shell", "chromium", "chromium-browser"))), None)
    if not program:
        pytest.skip("Chromium is not on the PATH")
    connection = json.loads((site.folder / "connection.json").read_text())
    with playwright.sync_playwright() as driver:
        browser = driver.chromium.launch(executable_path=program, args=["--disable-gpu"])
        page = browser.new_page()
        page.goto(f"{connection['gateways'][0]}/#token={connection['token']}")
        yield page
        browser.close()


class Quantity:
    """As much of Pint's as the client reads."""

    __module__ = "pint"

    def __init__(self, magnitude: float, units: str) -> None:
        self.magnitude, self.units = magnitude, units

    def __array__(self, dtype: Any = None, copy: Any = None) -> np.ndarray:
        return np.asarray(self.magnitude, dtype)
