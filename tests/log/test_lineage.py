"""Through any series of restores, a checkpoint that is ahead of a log is taken just if it has that log's commands."""

from itertools import count
from random import Random

import pytest
from msgspec.structs import replace

from livesteer.log import resume
from livesteer.log.records import Control
from livesteer.log.rules import Draft
from livesteer.log.state import State
from livesteer.model.entries import Progress
from livesteer.model.errors import BadRequest


def restored(control: Control, commands: list[int]) -> Draft:
    state = State.empty("run")
    state.control, state.head = control, len(commands)
    (draft := Draft(state)).begin_epoch(next(EPOCHS), 1)
    return draft


def go_on(draft: Draft, control: Control, commands: list[int]) -> None:
    progress = Progress("run", 9, len(commands), b"", lineage=control.lineage)
    resume._catch_up_with(draft, resume.Past("run", b"", [], []), progress)


EPOCHS = count(1)


@pytest.mark.parametrize("seed", range(20))
def test_any_series_of_restores(seed):
    random, names, histories, verdicts = Random(seed), count(9), [(Control(), [*range(it)]) for it in range(5)], set()
    for _ in range(200):
        (control, commands), (theirs, held) = random.choices(histories, k=2)
        draft = restored(control, commands)
        if len(held) > len(commands):
            verdicts.add(fits := held[: len(commands)] == commands)
            if not fits:
                with pytest.raises(BadRequest, match="another restore"):
                    go_on(draft, theirs, held)
                continue
            go_on(draft, theirs, commands := held)
        for _ in range(3):
            histories.append((draft.control, commands))
            commands = [*commands, next(names)]
    assert verdicts == {True, False}


@pytest.mark.parametrize(("ours", "theirs"), [("", "twig"), ("twig", ""), ("twig", "sibling")])
def test_a_branch_is_another_run(ours, theirs):
    with pytest.raises(BadRequest, match="another branch"):
        go_on(restored(Control(branch=ours), [1]), replace(Control(), branch=theirs), [1, 2])
