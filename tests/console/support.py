"""Working the console as a user does, with places given in the model's coordinates."""

from __future__ import annotations

import csv
import json
from dataclasses import dataclass
from pathlib import Path
from re import Pattern

from playwright.sync_api import Page, expect

from livesteer.launch import LocalCluster

Flat = tuple[float, float]

SALTMARSH = ["--patches", "64", "--patch-size", "8", "--work", "20", "--regrid-every", "1"]
MARGIN = {"left": 62, "top": 12, "right": 96, "bottom": 34}
NOTE_TEXTS = """() => {
    const { fillText } = CanvasRenderingContext2D.prototype;
    window.written = [];
    CanvasRenderingContext2D.prototype.fillText = function (text, ...rest) {
        if (!this.canvas.isConnected) written.push(text);
        fillText.call(this, text, ...rest);
    };
}"""


def send_again(page: Page, cluster: LocalCluster, token: str, request: dict[str, object]) -> dict[str, object]:
    """The answer to a request that was held up on its way, and now arrives on another connection."""
    script = """(requests) => new Promise((resolve) => {
        const socket = new WebSocket(`ws://${location.host}/api/ws`);
        const next = () => socket.send(JSON.stringify(requests.shift()));
        socket.onopen = next;
        socket.onmessage = ({ data }) => (requests.length ? next() : resolve(JSON.parse(data)));
    })"""
    with page.context.browser.new_context() as elsewhere:
        (tab := elsewhere.new_page()).goto(cluster.urls[0])
        return tab.evaluate(script, [{"type": "Login", "id": 1, "token": token}, request])


def words_in_picture(console, within):
    console.page.evaluate(NOTE_TEXTS)
    console.save(within, "PNG")
    return " ".join(console.page.evaluate("written"))


@dataclass
class Console:
    page: Page
    size: Flat = (12000, 8000)  # of a domain that starts at the origin

    def open(self, cluster: LocalCluster, token: str | None = None) -> Console:
        self.page.goto(f"{cluster.urls[0]}/#token={token or cluster.token}")
        return self.drawn()

    def duplicate(self) -> Console:
        """A tab with a copy of this one's storage, as the browser's Duplicate makes."""
        with self.page.expect_popup() as popup:
            self.page.evaluate("void window.open(location.href)")
        return Console(popup.value, self.size)

    def drawn(self) -> Console:
        expect(self.page.locator("#shown")).to_contain_text("Step")
        return self

    def pixel(self, at: Flat) -> Flat:
        """Where a place is on the page, while the map shows the whole domain."""
        box = self.page.locator("#map").bounding_box()
        width = box["width"] - MARGIN["left"] - MARGIN["right"]
        height = box["height"] - MARGIN["top"] - MARGIN["bottom"]
        scale = min(width / self.size[0], height / self.size[1])
        return (
            box["x"] + MARGIN["left"] + width / 2 + (at[0] - self.size[0] / 2) * scale,
            box["y"] + MARGIN["top"] + height / 2 - (at[1] - self.size[1] / 2) * scale,
        )

    def hover(self, at: Flat) -> None:
        self.page.mouse.move(*self.pixel(at))

    def click(self, at: Flat) -> None:
        self.page.mouse.click(*self.pixel(at))

    def drag(self, start: Flat, end: Flat) -> None:
        self.hover(start)
        self.page.mouse.down()
        self.page.mouse.move(*self.pixel(end), steps=3)
        self.page.mouse.up()

    def draw(self, button: str, *corners: Flat) -> None:
        self.press(button)
        for corner in corners:
            self.click(corner)
        self.page.keyboard.press("Enter")

    def colours(self, at: Flat, side: int = 1) -> set[tuple[int, int, int]]:
        """The colours in a square of pixels."""
        script = """(canvas, [x, y, side]) => {
            const { left, top } = canvas.getBoundingClientRect();
            return [...canvas.getContext("2d").getImageData(x - left, y - top, side, side).data];
        }"""
        data = self.page.locator("#map").evaluate(script, [*self.pixel(at), side])
        return set(zip(data[::4], data[1::4], data[2::4], strict=True))

    def form(self, target: str, action: str, **values: object) -> None:
        self.page.select_option("#target", target)
        self.page.select_option("#action", action)
        self.fill(**values)

    def fill(self, **values: object) -> None:
        for name, value in values.items():
            control = self.page.locator(f"#arguments [name={name}]")
            if control.evaluate("control => control.tagName") == "SELECT":
                control.select_option(str(value))
            else:
                control.fill(str(value))

    def type(self, name: str, text: str) -> None:
        """Key by key, since a browser may treat keys and pasted text differently."""
        control = self.page.locator(f"#arguments [name={name}]")
        control.clear()
        control.press_sequentially(text)

    def press(self, button: str) -> None:
        self.page.get_by_role("button", name=button, exact=True).click()

    def send(self, fate: str) -> None:
        self.page.click("#send")
        expect(self.page.locator("#fate, #answered")).to_contain_text([fate])

    def save(self, within: str, kind: str) -> Path:
        with self.page.expect_download() as download:
            self.page.locator(within).get_by_role("button", name=kind).click()
        assert download.value.suggested_filename.endswith(f".{kind.lower()}")
        return download.value.path()

    def table(self, within: str) -> list[dict[str, str]]:
        with open(self.save(within, "CSV"), newline="", encoding="utf-8") as file:
            return list(csv.DictReader(file))

    def show_expression(self, text: str) -> None:
        self.page.select_option("#field", label="an expression…")
        self.page.fill("#expression", text)
        self.page.keyboard.press("Enter")

    def contours(self, levels: str) -> object:
        self.press("Contours")
        self.page.fill("#levels", levels)
        saved = self.save("#gis", "GeoJSON")
        self.press("Close")
        return json.loads(saved.read_text())

    def shows(self, selector: str, text: str | Pattern[str]) -> None:
        expect(self.page.locator(selector)).to_contain_text(text)
