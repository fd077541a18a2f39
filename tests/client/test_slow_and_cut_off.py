"""Clients that are slow themselves, or whose gateway is."""

import gc
import sys

import numpy as np
import pytest
from msgspec.structs import replace

import livesteer
from livesteer.client import blocking
from livesteer.client.bulk.remote import Remote
from livesteer.wire import api, bulk
from tests.front.fake import serving, serving_in_thread, until
from tests.support import SOLVERS


async def test_a_slow_subscriber_gets_the_last_step_though_the_gateway_has_gone(tmp_path):
    async with serving(tmp_path) as served, livesteer.aio.connect(served.urls, served.token, timeout=2) as run:
        updates = run["water"].subscribe("echo")
        await anext(updates)
        await until(lambda: served.gateway.counters["Query"] == 2, 10)
        served.world.step, served.world.ended = 9, True
        await until(lambda: run.session.seen.step == 9)
        served.cables[0].cut(stay=True)
        assert [(it.step, it.ended, it.skipped) async for it in updates] == [(9, True, 8)]


async def test_a_subscription_that_is_dropped_stops_asking(tmp_path):
    async with serving(tmp_path) as served, livesteer.aio.connect(served.urls, served.token, timeout=60) as run:
        updates = run["water"].subscribe("echo")
        await anext(updates)
        assert served.gateway.subscriptions.topics
        del updates
        gc.collect()
        await until(lambda: not served.gateway.subscriptions.topics, 5)


@pytest.mark.parametrize("call", ["query_all", "command_all", "schedule"])
def test_a_list_takes_its_objects_from_one_look_within_its_timeout(tmp_path, monkeypatch, call):
    monkeypatch.setattr(blocking, "CATALOGUE_AGE_S_MAX", 0.0)
    with serving_in_thread(tmp_path) as served, livesteer.connect(served.url, served.token, timeout=60) as run:
        run.objects()
        served.gateway.intercept = lambda request, respond: True
        served.gateway.requests.clear()
        items = [("water", "echo") if call == "query_all" else ("water", "add", {"field": "level", "value": 1})] * 5
        with pytest.raises(livesteer.Unavailable):
            getattr(run, call)(items, timeout=0.6, **{"at_step": 9} if call == "schedule" else {})
        asked = [it.timeout_s for it in served.gateway.requests if isinstance(it, api.Describe)]
        assert len(asked) <= 1 and sum(asked) <= 0.3


async def test_an_upload_leaves_a_gateway_that_pauses(start_cluster, monkeypatch):
    monkeypatch.setattr("livesteer.wire.blobs.PATIENCE_S", 600.0)
    cluster = start_cluster(gateways=3, nodes=1, ranks=1, command=[sys.executable, SOLVERS / "small_rain.py"])
    async with livesteer.aio.connect(cluster.connection, timeout=60) as run:
        opened, paused = Remote._open, []
        ports = [it.public for it in cluster.cluster.gateways]

        def open_and_pause(remote, *args):
            stream = opened(remote, *args)
            if not paused:
                paused.append(f"gateway{ports.index(remote._places[0].address)}")
                cluster.stop(paused[0])
            return stream

        monkeypatch.setattr(Remote, "_open", open_and_pause)
        try:
            assert (await run["water"].scatter("rain", np.ones((1000, 1000)), timeout=60)).index == 1
        finally:
            cluster.cont(paused[0])


def test_a_gather_that_lacks_a_node_is_pinned_again_through_another_gateway(start_cluster, monkeypatch):
    cluster = start_cluster(gateways=3, nodes=1, ranks=1, command=[sys.executable, SOLVERS / "small_rain.py"])
    receive, cut_off = bulk.receive, [api.Gap("node1", [1], "its link is down")]

    def lacking_once(stream):
        answer = receive(stream)
        return replace(answer, missing=[cut_off.pop()]) if cut_off and isinstance(answer, bulk.Manifest) else answer

    monkeypatch.setattr(bulk, "receive", lacking_once)
    with livesteer.connect(cluster.connection, timeout=60) as run:
        assert run["water"].gather("rain").complete and not cut_off
