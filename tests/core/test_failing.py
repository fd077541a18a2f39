"""Which errors of a command count as the same."""

import pytest

from livesteer.frames.receipts import end_with
from livesteer.model.failing import TAKEN_BACK, says_otherwise, says_the_same

NUMBERS = ["0", "-1.5e-07", "0.30000000000000004", "0x7f3a5c0012f0", "-inf", "nan", "1, 2,  30"]


def error(words, number, at):
    return end_with(f"command 2 of 2: ValueError: {'é' * (at // 2)}{'x' * (at % 2)} [{number}] {words}", TAKEN_BACK)


@pytest.mark.parametrize("words", ["is too deep", "is too deep" * 30])
def test_numbers_do_not_count_wherever_a_message_is_cut(words):
    for at in range(150):
        errors = [error(words, it, at) for it in NUMBERS]
        assert all([says_the_same(one, two) and not says_otherwise(one, two) for one in errors for two in errors])


@pytest.mark.parametrize(("one", "two"), [("< 0", "> 0"), ("is deep", "is deep here"), ("wet" * 90, "dry" * 90)])
def test_words_do(one, two):
    assert says_otherwise(error(one, 1, 10), error(two, 1, 10))
