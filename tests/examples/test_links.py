"""Every link in the project's pages leads somewhere."""

import re

from tests.examples.support import ROOT

PAGES = [
    *ROOT.glob("*.md"),
    *(it for name in ("docs", "journal", "experiments", "bench") for it in (ROOT / name).rglob("*.md")),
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


def test_pages_that_the_code_names_exist():
    folders = ("src", "bench", "examples", "faults")
    texts = [file.read_text("utf-8") for name in folders for file in (ROOT / name).rglob("*.py")]
    named = {it for text in texts for it in re.findall(r"\b(?:docs|journal)/[\w/-]+\.md", text)}
    assert named and not [it for it in named if not (ROOT / it).exists()]


def test_the_manuals_index_leads_to_every_page():
    index = (ROOT / "docs" / "README.md").resolve()
    assert set(index.parent.rglob("*.md")) - {file for file, _ in links(index)} == {index}
