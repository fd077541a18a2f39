"""A repeat gets its first answer, though the answers of all recent clients don't fit in memory."""

import asyncio
import json
from urllib.error import HTTPError
from urllib.request import ProxyHandler, Request, build_opener

import pytest

from livesteer.log import Forgotten, Refusal, Refused, Submission, state
from livesteer.wire.api import PIPELINE_MAX
from tests.log.helpers import NO, command, fill
from tests.support import wait_until


async def test_answers_that_were_shed_are_read_back(log, reopen, monkeypatch, frequent_snapshots):
    monkeypatch.setattr(state, "CLIENT_BYTES_MAX", 20_000)
    await fill(log, PIPELINE_MAX + 1)
    first = await log.submit(command("early", 1))
    await asyncio.gather(log.submit(command("early", 2, refusal=NO)), return_exceptions=True)
    for seq in range(1, 121):
        await log.submit(command("between", seq))
    _, third = await asyncio.gather(log.submit(command("other", 1)), log.submit(command("early", 3)))
    wordy = Refusal("bad_request", "x" * 1000)
    for name in "abcde":
        await asyncio.gather(
            *(log.submit(command(name, it, refusal=wordy)) for it in range(1, 11)), return_exceptions=True
        )

    for gateway in (log, await reopen()):
        assert [await gateway.submit(command("early", seq)) for seq in (1, 3)] == [first, third]
        with pytest.raises(Refused, match=NO.message):
            await gateway.submit(command("early", 2))
        with pytest.raises(Refused, match="never reuse"):
            await gateway.submit(Submission("early", 0, 1, b"another", b"body"))
        assert await gateway.submit(command("filler", 2)) == 2
        with pytest.raises(Forgotten):
            await gateway.submit(command("filler", 1))
    assert await log.submit(command("early", 4)) == third + 1
    assert await log.submit(command("early", 3)) == third
    assert await log.submit(command("newcomer", 1)) == third + 2


def test_a_repeat_and_a_void_are_answered_while_the_step_is_stuck(start_cluster):
    # A stalled run earns by the clock. With a larger budget, each command would find room within its wait.
    cluster = start_cluster(nodes=1, ranks=1, saltmarsh=[], budget=0.0001)

    def post(client, seq, more=""):
        url = f"{cluster.urls[0]}/api/objects/breach/commands/set?client={client}&seq={seq}{more}"
        request = Request(url, b'{"inflow": 1}', {"Authorization": f"Bearer {cluster.token}"})
        try:
            with build_opener(ProxyHandler({})).open(request, timeout=30) as response:
                return json.load(response)
        except HTTPError as error:
            with error:
                return json.load(error)

    assert wait_until(lambda: post("mine", 1).get("index")) == 1
    cluster.stop("rank0")
    seq, refusals = 1, 0
    while refusals < 2:
        seq, refusals = (seq + 1, 0) if "index" in post("others", seq) else (seq, refusals + 1)
    assert post("mine", 1).get("index") == post("mine", 1, "&void=1").get("index") == 1
    assert post("mine", 2, "&void=1").get("final")
    cluster.cont("rank0")
