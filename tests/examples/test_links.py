"""Every link in the project's pages leads somewhere."""

import re

from tests.examples.support import ROOT

PAGES = [
    *ROOT.glob("*.md"),
    *(it for name in ("docs", "journal", "experiments", "bench") for it in (ROOT / name).glob("*.md")),
]


def prose(page):
    return re.sub(r"^```.*?^```", "", page.read_text("utf-8"), flags=re.M | re.S)


def links(page):
    """As (file, anchor)."""
    targets = re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", prose(page))
    return [((page.parent / path).resolve() if path else page, anchor) for path, anchor in targets]


def anchors(page):
    headings = re.findall(r"^#+ (.*)", prose(page), re.M)
    return {re.sub(r"[^\w -]", "", it.lower()).replace(" ", "-") for it in headings}


def test_links_lead_to_files_and_headings():
    found = [(page, *link) for page in PAGES for link in links(page)]
    broken = [
        f"{page.name}: {file.name}#{anchor}"
        for page, file, anchor in found
        if not file.exists() or (anchor and anchor not in anchors(file))
    ]
    assert found and not broken, broken
