"""Wants that stay open, and receipts, where messages cross or ranks appear at an awkward moment."""

from __future__ import annotations

from livesteer.agent import Agent
from livesteer.agent.frames import NodeFrames
from livesteer.frames.writer import FrameWriter
from livesteer.model.entries import Entry
from livesteer.station.feed import BATCH_BYTES
from livesteer.tree.uplink import Uplink
from livesteer.wire import tree
from livesteer.wire.receipts import Receipt
from tests.simulator.seams import watch
from tests.simulator.world import Shape, World


def lone_agent(world: World) -> FrameWriter:
    """An agent that is linked to a station. The test plays the first of two ranks, and gets its file."""
    writers = []

    async def appear() -> None:
        writers.append(FrameWriter(world.cluster.node_dir("node0"), 1, 0, 2))
        writers[0].appear(0, 0)

    world.start("station0")
    world.start("agent0")
    world.new_process("rank0", "node0").create_task(appear())
    world.run(1)
    return writers[0]


def test_a_want_that_was_overtaken_does_not_double_every_later_batch():
    """A relay, or a new attempt, makes an agent ask again while a full batch is on its way."""
    with World(Shape(nodes=1, stations=1)) as world:
        lone_agent(world)
        station, agent, sent = world.roles["station0"], world.roles["agent0"], []
        for index in range(1, 7):
            station._feed._cache[index] = Entry(index, bytes(BATCH_BYTES), bytes(32))
        [child] = station._children.by_name.values()
        with watch(Agent, "_take_entries", before=lambda _, message: sent.append(message.after)):
            world.processes["station0"].call_soon(station._feed.want, child.link, 0)
            world.processes["station0"].call_soon(station._feed.want, child.link, 0)
            world.run(0.1)
        assert agent._stager.last == 6 and sent == [0, *range(6)]


def test_no_receipt_speaks_for_a_rank_that_was_found_in_the_middle_of_a_report():
    with World(Shape(nodes=1, stations=1)) as world:
        first, said, late = lone_agent(world), [], []

        def overtake(*_) -> None:
            """The agent has just listed the folder. The second rank has yet to apply the entry."""
            if not late:
                late.append(FrameWriter(world.cluster.node_dir("node0"), 1, 1, 2))
                late[0].appear(0, 0)
                first.control.receipts.write([Receipt(0, 1, 1, 99, 0, 0.0, "applied", True, 5)])
                first.begin(1)
                first.sit_out(1)
                first.announce(1)

        with watch(NodeFrames, "scan", after=overtake), watch(Uplink, "send", before=lambda _, it: said.append(it)):
            world.run(1)
        reports = [it for it in said if isinstance(it, tree.Report)]
        assert reports and [(it.vitals.applied, it.receipts) for it in reports] == [(0, None)] * len(reports)
