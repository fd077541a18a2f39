"""Real Chromium, from the PATH."""

from __future__ import annotations

import shutil
from collections.abc import Iterator

import pytest
from playwright.sync_api import Browser, BrowserType, Page, expect, sync_playwright

PROGRAMS = ("chromium-headless-shell", "chromium", "chromium-browser", "google-chrome")  # the first is the lightest
WAIT_MS = 60_000
HERE = ("http://127.0.0.1:", "https://127.0.0.1:")

expect.set_options(timeout=WAIT_MS)


def launch(chromium: BrowserType, *options: str) -> Browser:
    program = next(filter(None, map(shutil.which, PROGRAMS)), None)
    assert program, "Chromium is not on the PATH; `make tools` installs it"
    return chromium.launch(executable_path=program, args=["--disable-gpu", "--disable-quic", *options])


@pytest.fixture(scope="module")
def browser() -> Iterator[Browser]:
    with sync_playwright() as playwright:
        browser = launch(playwright.chromium)
        yield browser
        browser.close()


@pytest.fixture
def page(browser: Browser) -> Iterator[Page]:
    """Fails the test if a script throws in any tab, or anything is asked of a host other than this one."""
    faults: list[str] = []
    with browser.new_context(viewport={"width": 1280, "height": 800}) as tabs:
        tabs.set_default_timeout(WAIT_MS)
        tabs.on("weberror", lambda it: faults.append(it.error.stack or it.error.message))
        tabs.on("console", lambda line: faults.append(line.text) if "Content Security Policy" in line.text else None)
        tabs.on("request", lambda it: None if it.url.startswith(HERE) else faults.append(it.url))
        yield tabs.new_page()
    assert not faults
