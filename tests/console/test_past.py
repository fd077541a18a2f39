"""The run's memory in the console. Each number is checked against the Python client's."""

from __future__ import annotations

import json
import re
import urllib.request

import pytest
from playwright.sync_api import expect

from livesteer.front import tokens
from tests.console.cloud import MARKUP
from tests.console.support import SALTMARSH, Console
from tests.support import wait_until
from tests.system.support import wait_for_step

QUAY = (4100, 4000)
FIRST = "figure:first-of-type"


@pytest.fixture
def flood(start_cluster):
    def start(**more):
        saltmarsh = [*SALTMARSH, "--witness", "--pace-ms", "20"]
        return start_cluster(nodes=1, ranks=1, saltmarsh=saltmarsh, budget=0.5, settings={"allow_pause": True}, **more)

    return start


def column(rows, heading):
    return [float(row[heading] or "nan") for row in rows]


def stand(console):
    """Pauses the run, and returns its step once the page's map could be of no other."""
    console.press("Pause")
    console.shows("#run-fate", "pause applied")
    console.shows("#state", "paused")
    return int(re.search(r"at step (\d+)", console.page.inner_text("#run-fate"))[1])


def test_a_late_watcher_sees_the_whole_past_while_gateways_are_killed(flood, page):
    cluster = flood(gateways=3)
    with cluster.connect(timeout=60) as run:
        run.record(MARKUP, "water", "probe", {"field": "depth", "at": [QUAY, (500, 500)]})
        run.record("maps", "water", "window", {"field": "depth", "shape": (20, 30)}, every=5)
        wait_for_step(run, run["water"].track("worst", "depth", shape=(20, 30)).wait().step + 30)
        token = tokens.issue(cluster.folder, "<i>ana</i>", False)
        console = Console(page).open(cluster, token)
        expect(page.locator("#field")).to_have_value("depth")
        expect(page.locator("figure b")).to_have_text([MARKUP] * 2)
        expect(page.locator(".steering:visible")).to_have_count(0)
        console.shows("#people", "<i>ana</i> (watching)")

        for name in ("gateway0", "gateway1"):
            cluster.hold(name)
            if name == "gateway0":
                console.shows("#state", "reconnecting")
            wait_for_step(run, run.status().step + 20)
            cluster.release(name)
            console.shows("#state", "running")
        page.locator("#moment").fill("3")
        step = run.series("maps").steps[3]
        console.shows("#shown", re.compile(rf"Step {step}, .* recorded"))
        recorded = run.recorded("maps", at_step=step)
        assert column(console.table("#saving"), "depth (m)") == recorded.value.ravel().tolist()
        assert console.contours("0.05, 1") == json.loads(json.dumps(recorded.contours([0.05, 1])))
        console.press("Play")
        expect(page.locator("#shown")).not_to_contain_text(f"Step {step},")
        console.press("Now")
        expect(page.locator("#shown")).not_to_contain_text("recorded")

        last = run.pause().wait().step - 1
        wait_until(lambda: run.series(MARKUP).steps[-1] == last)
        series, rows = run.series(MARKUP), console.table(FIRST)
        assert column(rows, "step") == list(range(series.steps[0], last + 1))
        assert column(rows, "depth at 4100 4000 (m)") == series.values[:, 0].tolist()
        expect(page.locator(f"{FIRST} small")).to_be_hidden()
        worst = run["water"].tracked("worst")
        for layer, heading, values in (
            ("track", "greatest depth (m)", worst.value),
            ("when", "time of greatest depth (s)", worst.when),
        ):
            page.select_option("#field", f"{layer}/worst")
            console.shows("#shown", f"Step {last + 1},")
            assert column(console.table("#saving"), heading) == values.ravel().tolist()


def test_gaps_are_shown_and_a_thinned_plot_saves_every_step(flood, page):
    def with_less_room(route):
        script = route.fetch()
        route.fulfill(response=script, body=script.text().replace("ROWS_MAX = 20_000", "ROWS_MAX = 32"))

    page.route("**/series.js", with_less_room)
    cluster = flood()
    with cluster.connect(timeout=60) as run:
        run.record("quay", "gauges", "values", {"field": "level", "ids": [3], "allow_unknown": False}).wait()
        console = Console(page).open(cluster)
        console.press("quay")
        plot = "figure:last-of-type"
        console.shows(f"{plot} output", "values level")
        wait_for_step(run, run["gauges"].delete(id=3).wait().step + 20)
        wait_for_step(run, run["gauges"].create(at=QUAY, id=3).wait().step + 50)
        last = stand(console) - 1
        wait_until(lambda: run.series("quay").steps[-1] == last)
        series = run.series("quay")
    [(first, end)] = series.gaps
    console.shows(f"{plot} small", f"Not recorded: steps {first}\N{EN DASH}{end}.")
    rows = console.table(plot)
    assert [int(it["step"]) for it in rows if not it["values level (m)"]] == [first, end]
    assert column([it for it in rows if it["time (s)"]], "values level (m)") == series.values.ravel().tolist()


def test_a_long_past_is_thinned_without_losing_a_peak_or_joining_a_gap(flood, page):
    script = """async () => {
        const { Recorded } = await import("./recorded.js");
        let gap = [700_000, 700_002];
        const ask = async (_, { since_step, until_step = 999_999 }) => {
            const first = since_step ?? 0, last = Math.min(until_step, first + 299_999);
            const data = Float64Array.from({ length: last - first + 1 }, (_, i) => first + i)
                .filter((step) => !(step >= gap[0] && step <= gap[1]));
            const values = { data: data.map((step) => (step === 123_457 ? 9 : Math.sin(step))) };
            const more_from = last < until_step ? last + 1 : null;
            const gaps = gap[0] <= last && gap[1] >= first ? [gap] : [];
            return { steps: { data }, times: { data }, values, gaps, more_from, columns: [] };
        };
        const curve = new Recorded({ spec: {}, order: { name: "a", args: { args: {} } } }, { ask });
        const read = async () => {
            do await curve.update(); while (!curve.restMs);
            const { pairs, gaps } = curve;
            const odd = pairs.filter(([, value]) => !(value <= 1)).map(String);
            return [pairs.length <= 20_001, pairs[0][0], pairs.at(-1)[0], odd[0], odd.length, gaps.length];
        };
        const before = await read();
        gap = [];
        return [before, await read()];
    }"""
    page.goto(flood().urls[0])
    assert page.evaluate(script) == [[True, 0, 999_999, "123457,9", 2, 1], [True, 0, 999_999, "123457,9", 1, 0]]


def test_a_steering_user_defines_records_tracks_and_forgets(flood, page):
    cluster = flood()
    console = Console(page).open(cluster)
    console.press("+ Field")
    console.fill(name="depth", expression="depth * (speed + 0.5)", unit="m2/s")
    console.send("taken by a field")
    console.fill(name="hazard")
    console.send("define applied")
    console.press("hazard")
    expect(page.locator("#field")).to_have_value("hazard")
    console.press("Record them…")
    console.send("record applied")
    expect(page.locator("#moment")).to_be_enabled()
    console.press("+ Gauge")
    console.click(QUAY)
    console.send("record applied")
    for button in ("+ Peaks", "+ Arrivals"):
        console.press(button)
        console.send("track applied")
    console.press("arrival")
    console.shows("#shown", "since step")
    console.hover((11000, 4000))
    console.shows("#readout", "not yet")
    console.click(QUAY)
    console.shows("figure:last-of-type", re.compile(r"hazard gauge.*m2/s"))

    console.press("Forget peak hazard")
    cluster.hold("gateway0")
    console.send("Still trying to send forget")
    cluster.release("gateway0")
    console.shows("#fate", "forget applied")
    expect(page.locator("#kept li:not(.forgotten) .name")).to_have_text(
        ["arrival", "hazard map", "hazard gauge", "hazard"]
    )
    console.shows("#history", re.compile("forgets “peak hazard”.*track “arrival”.*= depth \\* \\(speed"))
    with cluster.connect(timeout=60) as run:
        assert [it.command.name for it in run.history()] == ["define", "record", "record", "track", "track", "forget"]


def test_an_alarm_set_in_a_pause_fires_and_sends_its_command_though_the_gateway_is_killed(flood, page):
    cluster = flood()
    console = Console(page).open(cluster)
    limit = stand(console) + 50
    page.fill("#steps", "7")
    console.press("Advance")
    console.shows("#shown", f"Step {limit - 43},")
    console.press("+ Alarm")
    page.select_option("#then", label="breach.set")
    console.fill(name=MARKUP, field="age", above=limit, inflow=77)
    console.send("alarm applied")
    console.shows("#kept", "armed")
    console.press("Proceed")
    console.shows("#run-fate", "proceed applied")
    cluster.restart("gateway0")
    console.shows("#alarms", f"fired at step {limit + 1}, with {limit + 1} steps, and sent #5")
    console.shows("#alarms", MARKUP[:20])
    console.shows("#history li:first-child", "breach.set inflow=77")
    console.press(f"Forget {MARKUP}")
    console.send("forget applied")
    expect(page.locator("#alarms")).to_be_hidden()


def test_forcing_files_are_read_as_the_shell_reads_them_and_can_be_cancelled(flood, page):
    def load(text, fate):
        file = {"name": "tide.csv", "mimeType": "text/csv", "buffer": text.encode("utf-8-sig")}
        page.set_input_files("[name=file]", file)
        console.send(fate)

    cluster = flood()
    console = Console(page).open(cluster)
    console.press("+ Forcing")
    console.send("Fill in file")
    load("t,inflow\n0,1\n5,n/a\n", "tide.csv: line 3 has 'n/a'")
    load("t (h),inflow\n0,1\n", "'h'")
    load("0,1\n" * 130_000, "livesteer follow")
    load("t;a;q\r\n0;1;12,5\r\n", "name two as time_column and value_column")
    console.fill(time_column="t", value_column="q")
    console.send("#1 follow applied")
    with cluster.connect(timeout=60) as run:
        assert run["breach"].values().value["inflow"] == 12.5
        load("t,q\n" + "".join(f"{it},{it / 100}\n" for it in range(100_000)), "#2 follow applied")
        reply = run["breach"].values()
        assert reply.value["inflow"] == pytest.approx(reply.time / 100)
        console.shows("#history", "a series of 100,000 points")
        expect(page.locator("#history button")).to_have_count(1)
        run.schedule("breach", "set", {"wind": 1}, at_step=10**9).wait()
        for index in (2, 3):
            console.press(f"Cancel #{index}")
            console.send("cancel applied")
        expect(page.locator("#history button")).to_have_count(0)
        assert run.schedules() == []


def test_a_watcher_uses_expressions_discharge_totals_and_tiles(flood, page):
    cluster = flood()
    console = Console(page).open(cluster, tokens.issue(cluster.folder, "ana", False))
    console.show_expression("depth * nothing")
    console.shows("#map-problem", "nothing")
    console.show_expression("2 + 0 * depth")
    console.hover((9000, 1000))
    console.shows("#readout", "2 + 0 * depth = 2")
    with cluster.connect(timeout=60) as run:
        step = run.pause().wait().step
        console.press("Discharge")
        for corner in [(2000, 1000), (2000, 7000), (2000, 7000)]:
            console.click(corner)
        console.shows("#answered", f"Step {step},")
        ends = [json.loads(f"[{page.input_value(f'[name={it}]')}]") for it in ("start", "end")]
        flux = run["water"].flux("depth * u", "depth * v", *ends)
        [row] = console.table("#answer")
        assert [float(it) for name, it in row.items() if name.startswith("value")] == [flux.value] != [0]
        console.shows("figure:last-of-type b", "discharge")

        ring = [[0, 0], [2000, 0], [0, 3000], [0, 0]]
        shape = {"type": "Polygon", "coordinates": [ring]}
        features = [{"type": "Feature", "properties": {"name": "=1+1"}, "geometry": shape}]
        districts = {"type": "FeatureCollection", "features": features}
        console.form("water", "views/totals", field="depth", by="name")
        file = {"name": "a.geojson", "mimeType": "text/plain", "buffer": json.dumps(districts, indent=1).encode()}
        page.set_input_files("#arguments [type=file]", file)
        expect(page.locator("[name=regions]")).not_to_have_value("")
        console.send(f"Step {step},")
        console.shows("#answer td:first-child", "=1+1")
        [row] = console.table("#answer")
        assert (row["name"], float(row["value (m3)"])) == ("'=1+1", run["water"].sum("depth", region=shape).value)
    console.press("Contours")
    console.press("Get an address for XYZ tiles")
    expect(page.locator("#tiles")).to_be_visible()
    address = page.input_value("#tiles").format(z=0, x=0, y=0)
    assert address.startswith(cluster.urls[0])
    with urllib.request.urlopen(address) as tile:
        assert tile.read(4) == b"\x89PNG"


def test_the_address_reopens_the_view_for_another_user_and_holds_no_secret(flood, page, browser):
    cluster = flood()
    with cluster.connect(timeout=60) as run:
        first = run.record("a&b #1", "water", "window", {"field": "depth + 1", "shape": (20, 30)}).wait().step
        wait_for_step(run, first + 10)
    console = Console(page).open(cluster)
    expect(page.locator("figure")).to_have_count(3)
    page.select_option("#field", "depth + 1")
    console.drawn().click((2000, 500))
    page.mouse.wheel(0, -500)
    page.fill("#high", "4")
    page.select_option("#palette", "magma")
    page.locator("#moment").fill("2")
    console.shows("#shown", f"Step {first + 2},")
    expect(page).to_have_url(re.compile(f"step={first + 2}&.*zoom=.*magma"))
    address, plots = page.url, page.locator("figure b").all_inner_texts()
    assert cluster.token not in address and page.evaluate("sessionStorage.secret") not in address and len(plots) == 4

    with browser.new_context(viewport=page.viewport_size) as elsewhere:
        other = Console(elsewhere.new_page())
        other.page.goto(address)
        other.page.fill("#token", tokens.issue(cluster.folder, "ana", False))
        other.press("Connect")
        other.shows("#shown", page.inner_text("#shown"))
        expect(other.page.locator("figure b")).to_have_text(plots)
        expect(other.page.locator("#high")).to_have_value("4")
        assert other.colours((9000, 6000)) == console.colours((9000, 6000))

    odd = '[null,7,{"object":"water","at":"x"},{"object":"water","line":{"start":[1]}},{"record":"none"}]'
    page.goto(f"{cluster.urls[0]}/#object=water&track=none&zoom=x&step=1.5&palette=constructor&axis=x&plots={odd}")
    expect(page.locator("#field")).to_have_value("depth")
    expect(console.drawn().page.locator("figure")).to_have_count(0)


def test_a_held_map_can_be_zoomed_out(flood, page):
    cluster = flood()
    console = Console(page).open(cluster)
    page.select_option("#field", "age")
    console.drawn().hover((2000, 2000))
    page.mouse.wheel(0, -1500)
    expect(page).to_have_url(re.compile("zoom="))
    console.press("Hold")
    console.press("Fit")
    console.hover((11000, 500))
    console.shows("#readout", "age = ")
    console.shows("#shown", "Step {},".format(re.search(r"age = (\d+)", page.inner_text("#readout"))[1]))


def test_the_page_fits_a_phone(flood, page):
    page.set_viewport_size({"width": 375, "height": 700})
    console = Console(page).open(flood())
    stand(console)
    console.show_expression("depth * speed")
    console.press("+ Alarm")
    expect(page.locator("#send")).to_be_in_viewport()
    assert page.evaluate("document.documentElement.scrollWidth") == 375

    page.locator("#map").scroll_into_view_if_needed()
    (x, y), screen = console.pixel((6000, 4000)), page.context.new_cdp_session(page)
    for kind, apart in (("touchStart", 20), ("touchMove", 60)):
        fingers = [{"id": 0, "x": x - apart, "y": y}, {"id": 1, "x": x + apart, "y": y}]
        screen.send("Input.dispatchTouchEvent", {"type": kind, "touchPoints": fingers})
    expect(page).to_have_url(re.compile("zoom=3&"))
