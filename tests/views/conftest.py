"""Kernels trust the types of their arguments, so here they are called through Numba's checks."""

import pytest

from livesteer.model import jit, table
from livesteer.views.common import load_kernels


@pytest.fixture(autouse=True)
def checked_kernels(monkeypatch):
    kernels = load_kernels()
    table.load_builder()
    for name in kernels.__all__:
        monkeypatch.setattr(kernels, name, jit.CHECKED[name])
    monkeypatch.setattr(table, "load_builder", lambda: jit.CHECKED["build"])
