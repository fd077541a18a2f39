import pytest
from hypothesis import given
from hypothesis import strategies as st

from livesteer.agent.portions import in_portions
from livesteer.frames.board import QUESTIONS_BYTES, Board
from livesteer.model.view import Plan
from livesteer.views import batch
from livesteer.wire import tree

KB = 1 << 10


def answered(board, gateway, sizes, first=10):
    """Stage a batch for each list of answers' sizes. Returns the message, and each batch's question numbers."""
    numbers, records = {}, []
    for number, batch_sizes in enumerate(sizes, first):
        numbers[number] = [100 * number + at for at in range(len(batch_sizes))]
        questions = [batch.pack(it, "key", "livesteer.views.gather:KeepView", Plan({})) for it in numbers[number]]
        board.stage(gateway, number, b"".join(questions))
        records += [
            batch.record(it, bytes(size)) for it, size in zip(numbers[number], batch_sizes, strict=True) if size
        ]
    span, mark = (first, first + len(sizes) - 1), tree.Mark(tree.BOUNDARY, 7, 0.0, 0)
    return tree.Answers(gateway, 1, tree.BOUNDARY, span, span, b"\1", [memoryview(batch.join(records))], mark), numbers


@pytest.fixture
def board(tmp_path):
    return Board(tmp_path, 1, 2)


@given(st.lists(st.lists(st.sampled_from([0, 10, 200 * KB, 600 * KB]), min_size=1, max_size=3), min_size=1, max_size=6))
def test_each_batch_is_in_one_portion_with_all_of_its_answers(tmp_path_factory, sizes):
    board = Board(tmp_path_factory.mktemp("board"), 1, 1)
    message, numbers = answered(board, 0, sizes)
    whole, covered = batch.split(message.records), []
    for it in in_portions([message], board):
        span = range(it.answered[0], it.answered[1] + 1)
        covered += span
        assert it.asked == it.answered
        assert batch.split(it.records) == {n: whole[n] for number in span for n in numbers[number] if n in whole}
    assert covered == list(numbers)


def test_the_oldest_batches_of_all_gateways_go_first(board):
    messages = [answered(board, gateway, [[500 * KB]] * 3)[0] for gateway in range(2)]
    order = [(it.gateway, it.answered[0]) for it in in_portions(messages, board)]
    assert order == [(0, 10), (1, 10), (0, 11), (1, 11), (0, 12), (1, 12)]


def test_answers_stay_whole_once_their_questions_are_gone(board):
    message, _ = answered(board, 0, [[500 * KB]] * 3)
    board.stage(0, 13, bytes(QUESTIONS_BYTES))
    assert in_portions([message], board) == [message]
