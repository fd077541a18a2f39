"""The ring of questions that an agent stages for its ranks, and the outbox in which a rank leaves its answers."""

from __future__ import annotations

import errno
import os
import signal
from random import Random

import pytest

from livesteer._native import arrive
from livesteer.budget.allowance import KINDS, Allowance
from livesteer.frames import board, outbox
from livesteer.frames.board import QUESTIONS_BYTES, Board
from livesteer.frames.outbox import Outbox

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


@pytest.mark.parametrize("moment", range(3))
@pytest.mark.parametrize("numbers", [(3, 4), (9,), range(3, 1100)], ids=["overwritten", "new run", "lapped"])
def test_a_rank_notices_if_the_agent_writes_over_what_it_is_reading(sides, monkeypatch, moment, numbers):
    agent, rank = sides
    size = QUESTIONS_BYTES // 3 if len(numbers) < 3 else 8
    for number in (1, 2):
        agent.stage(0, number, bytes([number]) * size)
    fences = iter(range(100_000))

    def overtake():
        if next(fences) == moment:
            for number in numbers:
                agent.stage(0, number, b"x" * size)

    monkeypatch.setattr(board, "fence", overtake)
    assert rank.questions(0, 1, 2) == NONE


@pytest.mark.parametrize("moment", range(2))
def test_an_agent_that_dies_while_staging_leaves_nothing_that_could_be_misread(sides, monkeypatch, moment):
    agent, rank = sides
    agent.stage(0, 1, b"one")
    fences = iter(range(100))

    def die():
        if next(fences) == moment:
            raise SystemExit

    monkeypatch.setattr(board, "fence", die)
    with pytest.raises(SystemExit):
        agent.stage(0, 2, b"half")
    assert rank.questions(0, 1, 2) == (1, 1, b"one")
    agent.stage(0, 2, b"two")
    assert rank.questions(0, 1, 2) == (2, 2, b"two")


def test_only_the_last_rank_to_reach_a_boundary_is_told_so(sides):
    _, rank = sides
    assert [arrive(rank.finished, 3, place, count) for count in (1, 2) for place in (2, 0, 1)] == [0, 0, 1] * 2
    for places, place in ((3, -1), (3, board.RANKS_MAX), (board.RANKS_MAX + 1, 0)):
        with pytest.raises(ValueError, match="no such mark"):
            arrive(rank.finished, places, place, 3)


def label(number):
    return 0, number, number, number, number, 10 * number, number / 2, 0, number + 1


def test_answers_come_out_whole_and_once_as_the_outbox_grows_wraps_and_its_agent_restarts(tmp_path):
    random, rank = Random(2), Outbox(tmp_path, 1, 0, create=True)
    agent, left = Outbox(tmp_path, 1, 0, create=False), []
    for number in range(1000):
        answers = random.randbytes(random.choice((0, 10, 5000, 100_000)))
        if len(answers) <= len(space := rank.space()) and number % 2:
            space[: len(answers)] = answers
            assert rank.put(label(number), len(answers))
        else:
            assert rank.put(label(number), answers)
        left.append((label(number), answers))
        if random.random() < 0.02:
            agent.close()
            agent = Outbox(tmp_path, 1, 0, create=False)
        if random.random() < 0.5:
            assert [(it, bytes(data)) for it, data in agent.read()] == left
            agent.take(count := random.choice((len(left), len(left), 1)))
            del left[:count]
    assert (tmp_path / "outbox-1-0").stat().st_size < 4 << 20


def test_an_outbox_that_nobody_empties_says_that_it_is_full_and_keeps_what_it_has(tmp_path, monkeypatch):
    monkeypatch.setattr(outbox, "BYTES_MAX", 1 << 20)
    rank, agent = Outbox(tmp_path, 1, 0, create=True), Outbox(tmp_path, 1, 0, create=False)
    fitted = []
    while rank.space() is not None:
        fitted.append(rank.put(label(len(fitted)), bytes([len(fitted)]) * 100_000) or not rank.put(label(-1), b""))
    assert fitted == [True] * 10 + [False] * 54
    assert [bytes(data) for _, data in agent.read()] == [bytes([it]) * 100_000 for it in range(10)] + [b""] * 54
    agent.take(64)
    assert rank.space() and rank.put(label(0), bytes(900_000))


def test_answers_are_left_out_when_shared_memory_is_full(tmp_path, monkeypatch):
    def full(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    rank = Outbox(tmp_path, 1, 0, create=True)
    monkeypatch.setattr(os, "posix_fallocate", full)
    assert not rank.put(label(1), bytes(1 << 20)) and rank.put(label(1), b"small")
    assert [bytes(data) for _, data in rank.read()] == [b"small"]


def test_the_ranks_state_is_never_read_half_written(sides):
    agent, rank = sides

    def state(number):
        allowance = Allowance(number, number, number, (number,) * len(KINDS), *[number] * 5)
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
