"""The ring of questions that an agent stages for its ranks, and the outbox in which a rank leaves its answers."""

from __future__ import annotations

import errno
import itertools
import mmap
import os
import resource
import signal
import time
from random import Random

import pytest

from livesteer._native import answer_staged, arrive
from livesteer.budget.allowance import KINDS, Allowance
from livesteer.frames import board, outbox
from livesteer.frames.board import QUESTIONS_BYTES, Board
from livesteer.frames.outbox import Outbox
from livesteer.views.batch import split
from livesteer.views.formats import IN_PYTHON, QUESTION, RECORD, VALUE

NONE = (1, 0, b"")


@pytest.fixture
def sides(tmp_path):
    """The agent's and a rank's."""
    return Board(tmp_path, 1, 2), Board(tmp_path, 1, 2)


@pytest.mark.parametrize("size_max", [40, 100_000])
def test_a_rank_gets_exactly_the_batches_that_it_is_told_of_through_wraps_gaps_repeats_and_restarts(tmp_path, size_max):
    random, agent, rank = Random(1), Board(tmp_path, 1, 1), Board(tmp_path, 1, 1)
    staged, number, found = {}, 1 << 50, 0
    for _ in range(5000):
        number += 1 if random.random() < 0.999 else random.choice((2, 1024, 5000))
        staged[number] = random.randbytes(random.randrange(size_max))
        staged.pop(number - 1500, None)
        agent.stage(0, number, staged[number])
        agent.stage(0, number - random.randrange(3), b"a repeat")
        if random.random() < 0.01:
            agent = Board(tmp_path, 1, 1)
        assert rank.questions(0, number, number + 5) == (number, number, staged[number])
        after = number - random.choice((3, 12, 1021, 1023, 1024, 1025, 1400))
        first, last, questions = rank.questions(0, after, wanted := random.randint(after, number))
        assert questions == b"".join(staged[it] for it in range(first, last + 1))
        assert (first, last) == (1, 0) or after <= first <= last == wanted
        found += last >= first
    assert 500 < found < 5000


def test_a_batch_that_is_too_large_or_was_never_staged_is_not_claimed(sides):
    agent, rank = sides
    for number, questions in enumerate((b"a", bytes(QUESTIONS_BYTES + 1), b"c"), 7):
        agent.stage(1, number, questions)
    assert (rank.questions(1, 7, 9), rank.questions(1, 8, 8), rank.questions(0, 7, 9)) == ((9, 9, b"c"), NONE, NONE)
    assert rank.staged() == [0, 9]


@pytest.mark.parametrize(
    "numbers", [(3, 4), (2 + board.BATCHES,), range(3, 1100)], ids=["overwritten", "new run", "lapped"]
)
def test_a_rank_notices_if_the_agent_has_written_over_what_it_wants(sides, numbers):
    agent, rank = sides
    size = QUESTIONS_BYTES // 3 if len(numbers) < 3 else 8
    for number in (1, 2, *numbers):
        agent.stage(0, number, bytes([number % 256]) * size)
    assert rank.questions(0, 1, 2) == NONE


@pytest.mark.parametrize(("size", "gap"), [(QUESTIONS_BYTES // 3, 1), (QUESTIONS_BYTES // 3, 2), (200, 1)])
def test_a_rank_never_takes_what_the_agent_writes_over_while_it_reads(sides, size, gap):
    def batch(number):
        return bytes([number % 251]) * (size - number % 7)

    agent, rank = sides
    oldest = min(QUESTIONS_BYTES // size - 1, board.BATCHES - 4) * (gap == 1)
    if not (pid := os.fork()):
        for number in itertools.count(1, gap):
            agent.stage(0, number, batch(number))
    try:
        found = set()
        while len(found) < 100:
            number = max(rank.staged()[0] - oldest, 1)
            if (read := rank.questions(0, number, number)) != NONE:
                assert read == (number, number, batch(number))
                found.add(number)
    finally:
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)


def test_a_rank_never_joins_two_runs_of_batches_if_the_second_begins_while_it_reads(sides):
    """The two share a core, so each time that the agent wakes it interrupts the rank, at times in mid-read."""
    agent, rank = sides
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {min(cores)})
    if not (pid := os.fork()):
        for number in itertools.count(1, 2):
            agent.stage(0, number, b"%d" % number)
            time.sleep(1e-5)
    try:
        found, until = {NONE}, time.monotonic() + 3
        while len(found) < 10 or (len(found) < 20_000 and time.monotonic() < until):
            found.update(map(rank.questions, [0] * 1000, [1] * 1000, [1 << 60] * 1000))
    finally:
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)
        os.sched_setaffinity(0, cores)
    assert not [it for it in found - {NONE} if it != (it[0], it[0], b"%d" % it[0])]


def _die_while_copying(agent, folder):
    """The second page of its questions is past the end of their file."""
    with (folder / "half").open("w+b") as file:
        file.truncate(2 * mmap.PAGESIZE)
        questions = mmap.mmap(file.fileno(), 0)
        file.truncate(mmap.PAGESIZE)
    if not (pid := os.fork()):
        signal.signal(signal.SIGBUS, signal.SIG_DFL)
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        agent.stage(0, 2, questions)
        os._exit(0)
    assert os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) == -signal.SIGBUS


def _die_before_the_last_store(agent, folder):
    agent.stage(0, 2, b"half")
    agent.rings[0][board.LAST] = 1


@pytest.mark.parametrize("die", [_die_while_copying, _die_before_the_last_store])
def test_an_agent_that_dies_while_staging_leaves_nothing_that_could_be_misread(sides, tmp_path, die):
    agent, rank = sides
    agent.stage(0, 1, b"one")
    die(agent, tmp_path)
    assert rank.questions(0, 1, 2) == (1, 1, b"one")
    agent.stage(0, 2, b"two")
    assert rank.questions(0, 1, 2) == (2, 2, b"two")


def test_only_the_last_rank_to_reach_a_boundary_is_told_so(sides):
    _, rank = sides
    assert [arrive(rank.finished, 3, place, count) for count in (1, 2) for place in (2, 0, 1)] == [0, 0, 1] * 2
    for places, place in ((3, -1), (3, board.RANKS_MAX), (board.RANKS_MAX + 1, 0)):
        with pytest.raises(ValueError, match="no such mark"):
            arrive(rank.finished, places, place, 3)


class Rank:
    """A rank's side, with one question in each batch. The test gives its answer."""

    def __init__(self, folder):
        self.board = Board(folder, 1, 1)
        self.outbox = Outbox(folder, 1, 0, create=True)

    def answer(self, number, body):
        self.board.stage(0, number, QUESTION.pack(QUESTION.size, number, 0, IN_PYTHON))
        asked, mark = [(0, number, number)], (10 * number, number / 2, 0, number + 1)
        callbacks = str, lambda *_: (VALUE, 0, body), None
        answer_staged(self.board.staging, self.outbox, self.outbox.memory, asked, mark, *callbacks, 1 << 30, 1 << 30)


def left_in(box):
    return [(it, bytes(data[RECORD.size :])) for it, data in box.read()]


def answered(number, body):
    return (0, number, number, number, number, 10 * number, number / 2, 0, number + 1), body


def left_out(number):
    return (0, number, number, 1, 0, 10 * number, number / 2, 0, number + 1), b""


def test_answers_come_out_whole_and_once_as_the_outbox_grows_wraps_and_its_agent_restarts(tmp_path):
    random, rank = Random(2), Rank(tmp_path)
    agent, left = Outbox(tmp_path, 1, 0, create=False), []
    for number in range(1, 1000):
        rank.answer(number, body := random.randbytes(random.choice((0, 10, 5000, 100_000))))
        left.append(answered(number, body))
        if random.random() < 0.02:
            agent.close()
            agent = Outbox(tmp_path, 1, 0, create=False)
        if random.random() < 0.5:
            assert left_in(agent) == left
            agent.take(count := random.choice((len(left), len(left), 1)))
            del left[:count]
    assert (tmp_path / "outbox-1-0").stat().st_size < 4 << 20


@pytest.mark.parametrize("seed", range(20))
def test_a_rank_answers_each_batch_that_came_and_claims_none_that_did_not(tmp_path, seed):
    random, rank = Random(seed), Rank(tmp_path)
    came = [it for it in range(1, 30) if random.random() < 0.7]
    for number in came:
        rank.board.stage(0, number, QUESTION.pack(QUESTION.size, number, 0, IN_PYTHON))
    first, last = sorted(random.sample(range(1, 33), 2))
    callbacks = str, lambda *_: (VALUE, 0, b""), None
    box = rank.outbox
    answer_staged(rank.board.staging, box, box.memory, [(0, first, last)], (1, 0.5, 0, 1), *callbacks, 1 << 30, 1 << 30)
    left = box.read()
    assert [it for label, _ in left for it in range(label[1], label[2] + 1)] == list(range(first, last + 1))
    claimed = [list(range(label[3], label[4] + 1)) for label, _ in left]
    assert claimed == [list(split([data])) for _, data in left]
    assert list(itertools.chain(*claimed)) == [it for it in came if first <= it <= last]


def test_taken_answers_can_be_read_again_until_the_rank_answers_again(tmp_path):
    rank, agent = Rank(tmp_path), Outbox(tmp_path, 1, 0, create=False)

    def again(gateway=0):
        return [(label, bytes(data[RECORD.size :])) for label, data in agent.read_again(gateway)]

    for number in (1, 2):
        rank.answer(number, b"%d" % number)
    assert not again() and agent.done_until(0, 9) == 0
    agent.take(2)
    assert again() == [answered(1, b"1"), answered(2, b"2")] and not again(1)
    rank.answer(3, b"3")
    assert not again() and agent.done_until(0, 9) == 2


def test_answers_that_are_written_over_while_they_are_read_again_are_dropped(tmp_path, monkeypatch):
    rank, agent = Rank(tmp_path), Outbox(tmp_path, 1, 0, create=False)
    rank.answer(1, b"old")
    agent.take(1)
    read = agent._read
    monkeypatch.setattr(agent, "_read", lambda numbers: (read(numbers), rank.answer(2, b"new"))[0])
    assert not agent.read_again(0)


def test_an_outbox_that_has_been_full_promises_no_answer_to_any_batch(tmp_path):
    rank, agent = Rank(tmp_path), Outbox(tmp_path, 1, 0, create=False)
    for number in range(1, 70):
        rank.answer(number, b"")
    agent.take(64)
    assert agent.done_until(0, 69) == 69


def test_an_outbox_that_nobody_empties_says_that_it_is_full_and_keeps_what_it_has(tmp_path, monkeypatch):
    monkeypatch.setattr(outbox, "BYTES_MAX", 1 << 20)
    rank, agent = Rank(tmp_path), Outbox(tmp_path, 1, 0, create=False)
    for number in range(1, 70):
        rank.answer(number, bytes([number]) * 100_000)
    fitted = [answered(it, bytes([it]) * 100_000) for it in range(1, 11)]
    assert left_in(agent) == fitted + list(map(left_out, range(11, 65)))
    agent.take(64)
    rank.answer(70, bytes(900_000))
    assert left_in(agent) == [answered(70, bytes(900_000))]


def test_answers_are_left_out_when_shared_memory_is_full(tmp_path, monkeypatch):
    def full(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    rank = Rank(tmp_path)
    monkeypatch.setattr(os, "posix_fallocate", full)
    rank.answer(1, bytes(1 << 20))
    rank.answer(2, b"small")
    assert left_in(rank.outbox) == [left_out(1), answered(2, b"small")]


def test_all_gateways_questions_at_a_boundary_find_each_object_once(sides, tmp_path):
    (agent, rank), box, found = sides, Outbox(tmp_path, 1, 0, create=True), []
    for gateway in (0, 1):
        agent.stage(gateway, 5, QUESTION.pack(QUESTION.size + 3, 1, 3, IN_PYTHON) + b"sea")
    asked, callbacks = [(0, 5, 5), (1, 4, 6)], (found.append, None, None)
    answer_staged(rank.staging, box, box.memory, asked, (9, 0.5, 0, 1), *callbacks, 1 << 30, 1 << 30)
    assert found == ["sea"] and [label[:5] for label, _ in box.read()] == [(0, 5, 5, 5, 5), (1, 4, 6, 5, 5)]
    with pytest.raises(ValueError, match="malformed"):
        rank.questions(2, 1, 1)


def test_the_ranks_state_is_never_read_half_written(sides):
    agent, rank = sides

    def state(number):
        allowance = Allowance(number, number, number, (number,) * len(KINDS), *[number] * 8)
        return board.LastBoundary(number, number, number, number, allowance)

    rank.write_state(*state(1))
    if not (pid := os.fork()):
        while True:
            for number in range(1, 1000):
                rank.write_state(*state(number))
    try:
        seen = {agent.read_state() for _ in range(500_000)} - {board.LastBoundary()}
    finally:
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)
    assert seen and all(it == state(it.step) for it in seen)


@pytest.mark.parametrize("count", [0, 1, 2, 3, 8, 21])
def test_what_only_the_first_question_costs_is_not_marginal(tmp_path, count):
    """By the thread's CPU clock, the first takes 200 ms and each other one 5 ms."""
    board, outbox = Board(tmp_path, 1, 1), Outbox(tmp_path, 1, 0, create=True)
    board.stage(0, 1, b"".join([QUESTION.pack(QUESTION.size, it, 0, IN_PYTHON) for it in range(count)]))
    costs_s = iter([0.2] + [0.005] * count)

    def view(*_):
        until = time.thread_time() + next(costs_s)
        while time.thread_time() < until:
            pass
        return VALUE, 0, b""

    asked, mark = [(0, 1, 1)], (1, 0.0, 0, 1)
    marginal_s = answer_staged(board.staging, outbox, outbox.memory, asked, mark, str, view, None, 1 << 30, 1 << 30)
    least_s = 0.1 if count == 1 else 0.005 * count
    assert 0.99 * least_s <= marginal_s < least_s + 0.07
