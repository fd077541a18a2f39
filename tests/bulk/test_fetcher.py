"""An agent fetches whatever large array its ranks need next, whatever has happened before."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import pytest

from livesteer.agent.bulk.blob_fetcher import BlobFetcher
from livesteer.agent.staging import Stager
from livesteer.frames.control import APPLIED, ENDED, HAVE
from livesteer.frames.mailbox import Mailbox
from livesteer.model.cluster import Cluster, GatewayPlace
from livesteer.model.entries import Blob, Command, Entry
from livesteer.tracks.spill import Spill
from livesteer.wire import codec, secure
from tests.front.fake import until

BLOB = Blob("values", "0" * 64, "|u1", (1_000_000,))
CLUSTER = Cluster("run", "secret", [GatewayPlace("gateway:1", "gateway:2")], [], ["node0"])


@pytest.fixture
async def node(tmp_path, monkeypatch):
    """It has staged one scatter. Each try to fetch the array raises `error`."""

    def dial(*_):
        it.tries += 1
        raise it.error

    def look(words):
        it.words = Counter(words)
        stager.follow(it.words[HAVE], it.words[APPLIED])
        it.fetcher.wake()

    monkeypatch.setattr(secure, "connect_blocking", dial)
    stager, frames = Stager(Mailbox(tmp_path)), SimpleNamespace(readers=[None], least=lambda word: it.words[word])
    it = SimpleNamespace(tries=0, error=ConnectionRefusedError("no gateway"), look=look, words=Counter())
    it.fetcher = BlobFetcher(CLUSTER, "node0", Spill(tmp_path, tmp_path, "run"), frames, stager, None)
    assert stager.stage([Entry(1, codec.encode(Command("water#0", "scatter", {}, blob=BLOB)), b"")])
    yield it
    it.fetcher.close()


@pytest.mark.parametrize("last_seen", [{ENDED: 1}, {HAVE: 1, APPLIED: 1}], ids=["closed", "applied and crashed"])
async def test_a_new_attempt_gets_the_array_that_the_last_was_done_with(node, last_seen):
    node.words = Counter(last_seen)
    node.fetcher.wake()
    await asyncio.sleep(0.3)
    assert not node.tries
    node.look({})
    await until(lambda: node.tries)


@pytest.mark.parametrize("error", [ConnectionRefusedError("no gateway"), ZeroDivisionError("no gateway")])
async def test_no_error_ends_the_fetching_and_status_is_told(node, error):
    node.error = error
    node.look({})
    await until(lambda: node.tries > 2)
    assert "commands wait" in node.fetcher.problem and "no gateway" in node.fetcher.problem
