"""The manual's reference says what the code does."""

import runpy

from tests.examples.support import ROOT


def test_the_committed_pages_are_current():
    pages = runpy.run_path(str(ROOT / "docs" / "generate.py"))["pages"]()
    assert set(pages) == set((ROOT / "docs" / "reference").iterdir())
    for file, text in pages.items():
        assert file.read_text("utf-8") == text, f"{file.name} is out of date: run `python docs/generate.py`"
