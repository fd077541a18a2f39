"""The fast path sends just what the agent would have, and leaves all that is unusual to it."""

import asyncio
import os
import socket
from random import Random
from types import SimpleNamespace

import pytest

from livesteer import _native
from livesteer.agent.fast_path import FastPath
from livesteer.agent.meter import Meter
from livesteer.agent.ranks import NodeRanks
from livesteer.budget import cores
from livesteer.budget.allowance import KINDS, Allowance
from livesteer.frames import control
from livesteer.frames.board import Board
from livesteer.frames.outbox import Outbox
from livesteer.views.formats import IN_PYTHON, PART, PARTS, QUESTION, SAMPLES
from livesteer.wire import codec, tree
from livesteer.wire.link import Link, frame

RANKS, GATEWAYS = 3, 2


class Node:
    """Ranks that answer each question with as many random bytes as its number."""

    def __init__(self, folder):
        folder.mkdir()
        self.board = Board(folder, 1, GATEWAYS)
        self.boxes = [Outbox(folder, 1, rank, create=True) for rank in range(RANKS)]
        blocks = [control.Control(None) for _ in self.boxes]
        self.readers = [SimpleNamespace(rank=rank, control=it, ints=it.ints) for rank, it in enumerate(blocks)]
        self.ranks = NodeRanks(folder, GATEWAYS)
        self.ranks.follow(1, self.readers)
        self.step = 0

    def answer(self, sizes, ranks=range(RANKS), step=None):
        self.step = step or self.step + 1
        for rank in ranks:
            self.board.finished[rank] = self.step
        questions = b"".join([QUESTION.pack(QUESTION.size + 4, it, 0, IN_PYTHON) + it.to_bytes(4) for it in sizes])
        random = Random()

        def part(_, body):
            size = int.from_bytes(body)
            return PARTS, 1, PART.pack(PART.size + size, SAMPLES) + random.randbytes(size)

        asked = [(gateway, self.step, self.step, questions) for gateway in range(GATEWAYS)]
        for rank in ranks:
            box = self.boxes[rank]
            random.seed(self.step * RANKS + rank)
            mark = (self.step, self.step / 8, 5, self.step)
            _native.answer_staged(self.board.staging, box, box.memory, asked, mark, str, part, None, 1 << 24, 1 << 24)


def contents(message):
    found = _native.split(message.records, lambda area, error, _, size, parts: (area, error, list(map(bytes, parts))))
    message.records = []
    return message, found


@pytest.fixture
async def post(tmp_path):
    """A fast path whose socket takes little at a time."""
    loop, node, rung, above, below = asyncio.get_running_loop(), Node(tmp_path / "node"), [], asyncio.Queue(), []
    near, far = socket.socketpair()
    near.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 32 << 10)
    link = Link(codec.decoder(tree.Downward), lambda _, it: below.append(it), id, accepted=False)
    parent = Link(codec.decoder(tree.Upward), lambda _, it: above.put_nowait(it), id, accepted=True)
    parent.bytes_max = 1 << 24
    await loop.create_unix_connection(lambda: link, sock=near)
    await loop.create_unix_connection(lambda: parent, sock=far)
    meter = Meter(node.ranks, shared=False)
    fast_path = FastPath(node.ranks, meter, rung.append)
    fast_path.take_over(link)
    node.answer([800_000])  # so that the outboxes have grown
    node.ranks.take_answers()
    meter.charge()
    fast_path.note_words(node.readers)
    fast_path.send_until(loop.time() + 1e6)
    bell = os.eventfd(0, os.EFD_NONBLOCK)
    yield SimpleNamespace(bell=bell, node=node, fast_path=fast_path, link=link, rung=rung, above=above, below=below)
    os.close(bell)
    link.close()
    parent.close()


@pytest.mark.parametrize("seed", range(4))
async def test_it_sends_what_the_agent_would_have_even_if_the_socket_takes_only_some(post, tmp_path, seed):
    random, twin = Random(seed), Node(tmp_path / "twin")
    twin.step = post.node.step
    for _ in range(20):
        sizes = random.sample(range(random.choice([100, 6000, 30_000])), random.randrange(6))
        post.node.answer(sizes)
        twin.answer(sizes)
        post.fast_path.hear(post.bell)
        assert not post.rung and not post.node.ranks.take_answers()
        for box in post.node.boxes:
            box.memory[8192:] = bytes(len(box.memory) - 8192)
        for expected in twin.ranks.take_answers():
            assert contents(await post.above.get()) == contents(expected)
    assert post.fast_path.take_count() == 20
    assert post.node.board.cores[cores.QUERIES] == post.node.board.cores[cores.ELSEWHERE] > 0


async def test_a_sealed_link_gets_large_answers_in_lots_between_which_the_agent_may_move(post, tmp_path):
    twin, sent, sizes = Node(tmp_path / "twin"), [], [5000, 300_000, 17, 70_000]
    twin.step = post.node.step
    post.fast_path._plain_socket = -1
    post.fast_path._between_lots = lambda: sent.append(post.link.sent_bytes) or 0.0
    post.node.answer(sizes)
    twin.answer(sizes)
    post.fast_path.hear(post.bell)
    for box in post.node.boxes:
        box.memory[8192:] = bytes(len(box.memory) - 8192)
    for expected in twin.ranks.take_answers():
        assert contents(await post.above.get()) == contents(expected)
    assert sent == list(range(256 << 10, post.link.sent_bytes, 256 << 10)) and len(sent) == 8


async def test_an_error_between_lots_ends_the_link_so_that_no_later_bytes_complete_the_message(post):
    post.fast_path._plain_socket = -1
    post.fast_path._between_lots = lambda: 1 / 0
    post.node.answer([300_000])
    with pytest.raises(ZeroDivisionError):
        post.fast_path.hear(post.bell)
    assert post.link.transport.is_closing()


@pytest.mark.parametrize("lead", [1, 3])
async def test_a_rank_that_stays_ahead_has_its_answers_sent_with_the_others_and_its_outbox_stays_small(
    post, tmp_path, lead
):
    node, twin, random = post.node, Node(tmp_path / "twin"), Random(lead)
    sizes = [random.sample(range(random.choice([100, 6000, 60_000])), random.randrange(3)) for _ in range(300)]
    for step in range(2, 2 + lead):
        node.answer(sizes[step], [0], step)
    for step in range(2, len(sizes) - lead):
        node.answer(sizes[step + lead], [0], step + lead)
        node.answer(sizes[step], range(1, RANKS), step)
        twin.answer(sizes[step], step=step)
        if step % 3:
            post.fast_path.hear(post.bell)
            assert not post.rung
        sent = [await post.above.get() for _ in range(GATEWAYS)] if step % 3 else node.ranks.take_answers(True)
        assert list(map(contents, sent)) == list(map(contents, twin.ranks.take_answers()))
    assert len(node.boxes[0].memory) == len(node.boxes[1].memory)
    assert len(node.ranks.take_answers()) == lead * GATEWAYS


async def test_the_answers_of_a_rank_that_is_far_ahead_do_not_wait(post):
    post.node.answer([10])
    for _ in range(5):
        post.node.answer([10], [0])
    post.fast_path.hear(post.bell)
    assert post.rung and len(post.node.ranks.take_answers(True)) == 6 * GATEWAYS


@pytest.mark.parametrize("news", ["a late rank", "a command", "a receipt", "the state", "too much"])
async def test_it_leaves_an_unusual_boundary_untouched(post, news):
    node = post.node
    node.answer([750_000 if news == "too much" else 10], range(news == "a late rank", RANKS))
    node.readers[-1].ints[control.APPLIED] += news == "a command"
    node.readers[1].control.receipts.newest[1] += news == "a receipt"
    if news == "the state":
        node.board.write_state(1, 0.0, 0.1, 0, Allowance(shares=(0.0,) * len(KINDS)))
    post.fast_path.hear(post.bell)
    assert post.rung == [False]
    assert len(node.ranks.take_answers()) == GATEWAYS


@pytest.mark.parametrize("seed", range(8))
async def test_each_message_is_either_staged_or_delivered_however_the_bytes_are_cut(post, monkeypatch, seed):
    monkeypatch.setattr("livesteer.agent.fast_path._STAGING_S", 1e6)
    random, board, sent, delivered = Random(seed), post.node.board, [], []

    def deliver(_, message):
        delivered.append(message)
        if isinstance(message, tree.Batch):
            board.stage(0, message.number, message.questions, message.cost_s)

    post.link.on_message = deliver
    post.fast_path.stage_like(tree.Batch(1, tree.BOUNDARY, b""), board)
    for number in range(1, 101):
        decoy = bytes(frame(tree.Batch(1, tree.BOUNDARY, b"decoy", 0, number)))
        sent.append(tree.Batch(1, tree.BOUNDARY, decoy, 0, number, cost_s=1.0, short=int(number % 7 == 0)))
        data = bytes(frame(sent[-1]) + frame(tree.Beat()) * (number % 5 == 0))
        cut = random.choice([len(data), len(data), data.index(decoy), random.randrange(len(data))])
        for piece in filter(None, (data[:cut], data[cut:])):
            post.fast_path.data_received(piece)
    assert board.questions(0, 1, 100) == (1, 100, b"".join([it.questions for it in sent]))
    assert board.admitted_s()[0] == 100
    assert delivered.count(tree.Beat()) == 20 and len(delivered) < 100
    assert all(it in delivered for it in sent if it.short)
    assert post.link.received_messages == 120


def test_the_agent_may_move_after_each_large_copy_of_answers(tmp_path):
    node, moves = Node(tmp_path / "node"), []
    for size, expected in ((1000, 0), (500_000, GATEWAYS)):
        node.answer([size])
        assert len(node.ranks.take_answers(after_large=lambda: moves.append(1))) == GATEWAYS
        assert len(moves) == expected
