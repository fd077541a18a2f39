"""pip upgrades a package only if its number has risen."""

from __future__ import annotations

import re
from pathlib import Path

from packaging.version import Version

from livesteer.model.release import VERSION

ROOT = Path(__file__).parents[1]


def test_unreleased_changes_have_a_higher_version_than_every_release():
    version = Version(VERSION)
    changelog = (ROOT / "CHANGELOG.md").read_text()
    newest = max(map(Version, re.findall(r"^## ([\d.]+)$", changelog, re.MULTILINE)))
    assert version > newest if "## Unreleased" in changelog else version == newest
