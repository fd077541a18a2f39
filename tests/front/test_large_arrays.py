"""Every copy of an HTTP command with a large array gets the first one's answer, and a malformed one a final refusal."""

import json
from types import SimpleNamespace

import aiohttp
import numpy as np
import pytest

import livesteer
from livesteer.front import large_arrays
from livesteer.gateway import digests
from livesteer.model.entries import Blob
from livesteer.wire import api
from tests.support import wait_until
from tests.support.still_solver import start_solver

DECLARATIONS = """
land = mesh("land", (0, 0, 2, 1), (20, 10), {"bed": "m"})
job = steering.parameters("job", inflow=Param(0.0), deletes=Param(False))

def advance(step, effects):
    global land
    if job["deletes"] and land:
        land = steering.delete("land")
"""
WRITE = "/api/objects/land/commands/write"
ONES = np.ones((100, 200)).tolist()


@pytest.fixture
async def solver(start_cluster, tmp_path):
    cluster = start_solver(start_cluster, tmp_path, DECLARATIONS, budget=0.05)
    place = json.loads((cluster.folder / "connection.json").read_text())
    async with aiohttp.ClientSession(
        place["gateways"][0], headers={"Authorization": f"Bearer {place['token']}"}
    ) as web:

        async def post(path, seq, body):
            async with web.post(f"{path}?client=one&seq={seq}&wait=1&timeout=60", json=body) as answer:
                return await answer.json()

        with livesteer.connect(cluster.folder / "connection.json", timeout=60) as run:
            wait_until(lambda: "land" in run.objects())
            yield SimpleNamespace(post=post, run=run, cluster=cluster)


async def test_a_repeat_gets_the_first_answer_once_its_object_is_gone(solver):
    body = {"field": "bed", "value": ONES, "how": "add"}
    first = await solver.post(WRITE, 1, body)
    assert first["outcome"]["status"] == "applied"
    solver.run["job"].set(deletes=True).wait()
    wait_until(lambda: "land" not in solver.run.objects())
    assert (await solver.post(WRITE, 1, body)).get("index") == first["index"]
    assert "another command" in (await solver.post(WRITE, 1, body | {"value": [*ONES, ONES[0]]}))["message"]


async def test_a_malformed_array_uses_its_number_up(solver):
    wrong = [
        (WRITE, {"field": "bed", "value": [[1, "NaN"]]}),
        (WRITE, {"field": "bed", "value": [*ONES, [1.0]]}),
        (WRITE, {"field": "bed", "value": [[10**30]]}),
        ("/api/plans", {"object": "job", "parameter": "inflow", "times": ["soon"] * 20_000, "values": [1] * 20_000}),
    ]
    for seq, (path, body) in enumerate(wrong, 1):
        for _ in range(2):
            answer = await solver.post(path, seq, body)
            assert (answer["code"], answer["final"]) == ("bad_request", True), answer
    assert (await solver.post(WRITE, len(wrong) + 1, {"field": "bed", "value": 1}))["outcome"]["status"] == "applied"


async def test_a_stored_array_is_known_by_the_digests_that_earlier_releases_logged():
    async def put(name, array):
        return blob

    def sent(**args):
        return api.Submit(0, "one", 0, 1, "land", "scatter", dict(sorted(args.items())))

    blob, submit = Blob("values", "0" * 64, "<f8", (100, 200)), sent(field="bed", values=ONES, where="bed > 0")
    gateway = SimpleNamespace(run_state=SimpleNamespace(specs={}), blobs=SimpleNamespace(put=put))
    await large_arrays.store(gateway, submit)
    assert submit.uploads == [blob] and "values" not in submit.args
    assert digests.of(submit)[0] == digests.of(sent(field="bed", values=ONES, where="bed > 0"))[0]
    (uploaded := sent(field="bed", where="bed > 0")).uploads = [blob]
    assert digests.of(uploaded)[0] in digests.older(submit)
