"""The bare tree carries what the load needs, and the comparison's arithmetic holds."""

import asyncio

import numpy as np

from bench.roofline import compare, tree
from bench.roofline.demand import Demand
from bench.workload import Load
from saltmarsh import Options

LOAD = Load(3, duration_s=0.25, warm_up_s=0, command_rate=0)


def test_the_demand_does_not_depend_on_how_many_nodes_hold_the_cells():
    one, five = (Demand.count(LOAD, Options(patches=200), nodes) for nodes in (1, 5))
    samples = (one.bytes[:, 0] != 32) & (one.bytes[:, 0] % 12 != 0)
    assert samples.sum() > 20 and (one.bytes[samples, 0] == five.bytes[samples].sum(axis=1)).all()
    assert one.bytes.min() == 8 and one.bytes.max() <= 8 * 200 * 320  # a probe, and a window with no cell twice


async def test_the_bare_tree_delivers_every_byte_of_the_demand(tmp_path, monkeypatch):
    demand, token, sizes = Demand.count(LOAD, Options(patches=200), 3), b"token", {}
    gateway, left, right = (str(tmp_path / name) for name in "glr")
    roles = [(0, 3, gateway, "-"), (0, 2, left, gateway), (2, 1, right, gateway)]
    roles += [(0, 1, "-", left), (1, 1, "-", left), (2, 1, "-", right)]
    tasks, send = [asyncio.create_task(tree.serve(*role, token)) for role in roles], tree.Link.send

    def noting(link, number, size=0, parts=()):
        assert size == sum(map(len, parts))
        sizes[number] = size  # the last for each query is the gateway's reply
        send(link, number, size, parts)

    monkeypatch.setattr(tree.Link, "send", noting)
    monkeypatch.setattr(tree.gc, "freeze", lambda: None)
    plan = np.stack([demand.bytes.T, demand.lines.T], axis=2)
    _, waits = await tree.ask(gateway, token, plan, demand.due, demand.client)
    for task in tasks:
        task.cancel()
    assert np.isfinite(waits).all()
    assert [sizes[number] for number in range(len(waits))] == demand.bytes.sum(axis=1).tolist()


def test_a_ratio_and_its_control_hold_the_truth():
    random = np.random.default_rng(0)
    ours, bare = ([scale * random.exponential(size=2000) for _ in range(12)] for scale in (3, 1))
    found = compare._ratio(compare.Side(ours), compare.Side(bare), 0.99)
    assert found["ratio"][1] < 3 < found["ratio"][2] < 3.5
    assert 0.8 < found["control"][1] < 1 < found["control"][2]
