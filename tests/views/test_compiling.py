"""Telling whether kernels would have to be compiled, which an agent leaves to a child."""

import importlib
import sys

import pytest

from livesteer.model.jit import NotCompiled, only_from_cache

SOURCE = """
from __future__ import annotations
from livesteer.model.jit import kernel

@kernel
def double(number: int) -> int:
    return 2 * number
"""


def test_a_kernel_is_refused_until_it_is_in_the_cache(tmp_path, monkeypatch):
    (tmp_path / "doubling.py").write_text(SOURCE)
    monkeypatch.syspath_prepend(tmp_path)
    with pytest.raises(NotCompiled), only_from_cache():
        importlib.import_module("doubling")
    assert importlib.import_module("doubling").double(2) == 4
    del sys.modules["doubling"]
    with only_from_cache():
        assert importlib.import_module("doubling").double(3) == 6
