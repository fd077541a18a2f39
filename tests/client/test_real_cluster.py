"""The clients against real processes, and the examples in their manual pages."""

import asyncio
import re
import subprocess
import sys

import numpy as np
import pytest

import livesteer
from tests.support import ROOT, wait_until
from tests.support.client.real_cluster import cluster, run  # noqa: F401

# ruff: noqa: F811

DOCS = ROOT / "docs" / "how-to"


@pytest.mark.parametrize(
    ("page", "language"),
    [("../../README.md", "python"), ("client.md", "python"), ("client.md", "sh"), ("http.md", "sh")],
)
def test_the_examples_run_as_written(cluster, page, language):
    blocks = re.findall(rf"^```{language}\n(.*?)^```", (DOCS / page).read_text(), re.MULTILINE | re.DOTALL)
    program = [sys.executable, "-c"] if language == "python" else ["bash", "-eo", "pipefail", "-c"]
    done = subprocess.run([*program, "\n".join(blocks)], cwd=cluster.folder.parent, capture_output=True, text=True)
    assert done.returncode == 0 and done.stdout and not done.stderr, done.stdout + done.stderr


def test_xarray_coordinates_are_where_the_samples_were_taken(run):
    water, box = run["water"], (1003, 2001, 7011, 5007)
    squares = np.arange(96.0).reshape(8, 12)  # of 1 km, made of whole cells at every level, so regrids keep them
    water.scatter("inflow", squares).wait()
    window = water.window("inflow", region=box, shape=(5, 7)).to_xarray()
    line = water.line("inflow", box[:2], box[2:], samples=9).to_xarray()
    peak = water.max("inflow", region=box).to_xarray()
    assert window.units == "mm/h" and line.distance[-1] == pytest.approx(np.hypot(6008, 3006))
    for at in (*window.stack(sample=("y", "x")), *line, peak):
        assert at == squares[int(at.y // 1000), int(at.x // 1000)]


def test_a_window_is_the_same_whether_the_client_or_the_gateway_paints_it(start_cluster):
    region = {"type": "Polygon", "coordinates": [[[-500, 0], [7000, 900], [3000, 7000], [-500, 0]]]}
    cluster = start_cluster(nodes=2, ranks=2, saltmarsh=["--patches", "64", "--witness"])
    last = cluster.end_simulation()["steps"]  # so that both are of one step, however slowly they are asked
    with cluster.connect(timeout=60) as run:
        wait_until(lambda: run.status().state == "ended")
        here, there = (run["water"].window("level", region, **how) for how in ({}, {"packed": False}))
    assert here.step == there.step == last
    assert here.result.keys() == there.result.keys() and 0 < here.mask.sum() < here.mask.size
    np.testing.assert_array_equal(here.value.mask, there.value.mask)
    np.testing.assert_array_equal(here.value.data, there.value.data)


def test_every_view_can_be_shown_and_converted(run):
    some = {"field": "level", "at": (10, 10), "start": (0, 0), "end": (900, 900)}
    ward = {"type": "Polygon", "coordinates": [[(0, 0), (900, 0), (0, 900)]]}
    some |= {"x": "u", "y": "v", "regions": {"type": "FeatureCollection", "features": [{"geometry": ward}]}}
    some["id"] = int(run["gauges"].layout().value["id"][0])
    for target in run.objects().values():
        for name, view in target.spec.views.items():
            reply = target.query(name, **{key: some[key] for key, param in view.params.items() if param.required})
            assert reply.to_xarray().step == reply.step, name
            assert f"step {reply.step}" in repr(reply) and reply.title in reply._repr_html_()


def test_a_subscription_gives_whole_steps_in_order(run):
    updates = run["water"].subscribe("window", "age", shape=(8, 8), every=3)
    replies = [next(updates) for _ in range(6)]
    assert all((reply.value == reply.step).all() for reply in replies)
    assert (np.diff([reply.step for reply in replies]) // 3 - 1).tolist() == [reply.skipped for reply in replies[1:]]


async def test_a_large_array_keeps_its_place_among_pipelined_commands(cluster):
    async with livesteer.aio.connect(cluster.connection, timeout=60) as run:
        water, values = run["water"], np.full((600, 900), 3.0)
        acks = [water.set("inflow", 1.0), water.scatter("inflow", values), water.add("inflow", 4.0)]
        values[:] = 0
        with pytest.raises(livesteer.BadRequest, match="limit"):
            water.scatter("inflow", np.broadcast_to(1.0, (1 << 18, 1 << 18)))
        tickets = await asyncio.gather(*acks)
        await tickets[-1].wait()
        assert np.diff([ticket.index for ticket in tickets]).tolist() == [1, 1]
        assert (await water.min("inflow")).value == (await water.max("inflow")).value == 7


def test_the_blocking_client_streams_and_may_stop_early(run):
    water = run["water"]
    chunks = list(water.stream("age", region="town"))
    assert chunks and all((np.asarray(chunk.value) == chunks[0].step).all() for chunk in chunks)
    with water.stream("age", chunk_bytes=1 << 16) as stream:
        assert next(stream).step >= chunks[0].step
    assert water.gather("age").step >= chunks[0].step


def test_a_client_sees_its_commands_across_a_gateways_death(cluster, run):
    breach = run["breach"]
    for inflow in (11.0, 22.0):
        ticket = breach.set("inflow", inflow)
        cluster.kill("gateway0")
        assert ticket.wait().status == "applied"
        assert breach.values().value["inflow"] == inflow


async def test_views_that_are_asked_together_come_from_one_step(cluster):
    questions = [("water", "window", {"field": "age"}), ("water", "max", {"field": "age"}), ("breach", "values")]
    async with livesteer.aio.connect(cluster.connection, timeout=60) as run:
        for _ in range(10):
            window, oldest, knobs = await run.query_all(questions)
            assert (window.value == oldest.value).all() and oldest.value == window.step == oldest.step == knobs.step
