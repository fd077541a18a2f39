"""The expected failures, the journal's open bugs and the README's known issues name the same bugs.

A bug is named by its number, or by its page in the journal if it has no number.
"""

import ast
import re
from pathlib import Path

ROOT = Path(__file__).parents[1]

# The known issues that no expected failure shows yet. This list may only shrink: give a new one its test.
UNMARKED = {
    *(947, 1705, 1719, 1754, 1805, 1807, 1925, 1950, 1951, 1954, 2004, 2006, 2100, 2203),
    *("amrex-adaptor.md", "bulk-streams.md", "cadence.md", "caps-that-drop-their-oldest.md", "conflicts.md"),
    *("confirmed-actions-run.md", "costs-that-come-once.md", "failover-at-peak.md", "fewer-wakes.md"),
    *("full-size-by-cadence.md", "hung-disks.md", "last-check.md", "memory-limit.md", "one-account.md"),
    "shared-meetings.md",
}


def linked(text):
    numbered = re.findall(r"journal/bugs/bug-(\d+)-", text)
    return {*map(int, numbered), *re.findall(r"journal/([\w-]+\.md)", text)}


def section(page, heading):
    return (ROOT / page).read_text("utf-8").split(f"\n## {heading}\n")[1].split("\n## ")[0]


def reasons():
    """The reason of each `unmet` or `xfail` mark, as it stands in the source."""
    for path in (ROOT / "tests").rglob("*.py"):
        text = path.read_text("utf-8")
        is_marked = ("unmet(" in text or "xfail(" in text) and path != ROOT / "tests/support/__init__.py"
        for node in ast.walk(ast.parse(text)) if is_marked else ():
            if isinstance(node, ast.Call) and ast.unparse(node.func) in ("unmet", "pytest.mark.xfail"):
                (reason,) = node.args or [it.value for it in node.keywords if it.arg == "reason"]
                yield ast.unparse(reason)


def named(reason):
    numbers = " ".join(re.findall(r"\bbugs? (\d+(?:(?:, | and )\d+)*)", reason))
    return {*map(int, re.findall(r"\d+", numbers)), *linked(reason)}


def states():
    pages = (ROOT / "journal/bugs").glob("bug-*.md")
    return {
        int(it.name.split("-")[1]): re.findall(r"^State: ([^.\n]*)", it.read_text("utf-8"), re.M)[0] for it in pages
    }


def marked():
    return {bug for reason in reasons() for bug in named(reason)}


def known_issues():
    """The README's own, and those in the table of contracts to which one of its lines leads."""
    return linked(section("README.md", "Known issues") + section("docs/how-to/instrumenting.md", "Mistakes"))


def proven_limits():
    """The bugs that no fix can cure, and that the manual names."""
    in_manual = linked("".join(it.read_text("utf-8") for it in (ROOT / "docs").rglob("*.md")))
    return {bug for bug, state in states().items() if state == "shown to be impossible"} & in_manual


def test_every_mark_names_its_bug():
    assert [it for it in reasons() if not named(it)] == []


def test_every_line_leads_to_its_bug():
    lines = re.findall(r"^- .*", section("README.md", "Known issues"), re.M)
    assert lines
    assert [it for it in lines if not linked(it) and "instrumenting.md#mistakes" not in it] == []


def test_every_marked_bug_is_a_known_issue_or_a_proven_limit():
    assert marked() - known_issues() - proven_limits() == set()


def test_every_known_issue_has_a_mark():
    assert known_issues() - marked() == UNMARKED


def test_every_bug_that_the_journal_leaves_open_is_a_known_issue_or_a_proven_limit():
    left = {bug for bug, state in states().items() if state != "fixed"}
    assert left - known_issues() - proven_limits() == set()
