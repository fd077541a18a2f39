"""The manual's reference says what the code does."""

import re
import runpy

from tests.examples.support import ROOT


def test_the_committed_pages_are_current():
    pages = runpy.run_path(str(ROOT / "docs" / "generate.py"))["pages"]()
    assert set(pages) == set((ROOT / "docs" / "reference").iterdir())
    for file, text in pages.items():
        assert file.read_text("utf-8") == text, f"{file.name} is out of date: run `python docs/generate.py`"


def test_every_call_of_a_solver_or_a_run_that_the_manual_shows_is_listed():
    listed = set(re.findall(r"^- `(\w+)", (ROOT / "docs/reference/python.md").read_text("utf-8"), re.M))
    manual = "".join(page.read_text("utf-8") for page in (ROOT / "docs/how-to").glob("*.md") if page.stem != "amrex")
    shown = set(re.findall(r"\b(?:steering|run|water|job)\.(\w+)\(", manual))
    views = set(re.findall(r"`(\w+)\(", (ROOT / "docs/reference/views.md").read_text("utf-8")))
    assert "end_step" in shown and not shown - listed - views
