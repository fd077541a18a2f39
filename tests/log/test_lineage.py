"""Through any series of restores, a checkpoint that is ahead of a log is taken just if it has that log's commands."""

from itertools import count
from random import Random

import pytest
from msgspec.structs import replace

from livesteer.gateway.tickets import Tickets
from livesteer.log import CommandLog, resume
from livesteer.log.memory import MemoryStore
from livesteer.log.records import Control
from livesteer.log.rules import Draft
from livesteer.log.state import State
from livesteer.model.cluster import Cluster
from livesteer.model.entries import Progress
from livesteer.model.errors import BadRequest
from livesteer.wire import api
from tests.log.helpers import command


def restored(control: Control, commands: list[int]) -> Draft:
    state = State.empty("run")
    state.control, state.head = control, len(commands)
    (draft := Draft(state)).begin_epoch(next(EPOCHS), 1)
    return draft


def go_on(draft: Draft, control: Control, commands: list[int]) -> None:
    progress = Progress("run", 9, len(commands), b"", lineage=control.lineage)
    resume._catch_up_with(draft, resume.Past("run", b"", []), progress)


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


@pytest.mark.parametrize("branch", ["", "twig"])
def test_a_restored_log_takes_over_only_its_own_runs_skips(branch):
    progress = Progress("run", 9, 2, b"", skipped=[1], lineage=Control().lineage)
    resume._catch_up_with(draft := restored(Control(branch=branch), [1, 2]), resume.Past("run", b"", []), progress)
    assert draft.control.skipped == (set() if branch else {1})


def test_a_restored_log_refuses_a_checkpoint_of_its_branch():
    progress = Progress("run", 9, 2, b"", skipped=[1], lineage=Control(branch="twig").lineage)
    with pytest.raises(BadRequest, match="another branch"):
        resume._catch_up_with(draft := restored(Control(), [1, 2]), resume.Past("run", b"", []), progress)
    assert not draft.control.skipped


async def test_the_ack_of_a_repeat_that_a_restore_has_kept_agrees_with_the_logs_lineage():
    log = await CommandLog.open(MemoryStore(), "run")
    await log.submit(command("ada", 1))
    await log.begin_epoch(1)
    await log.submit(command("ben", 1))
    tickets = Tickets(Cluster("run", "secret", [], [], []), log, None)
    assert [api.epoch_in(tickets.sign(index, "ada", 1)) for index in (1, 2)] == [0, log.epoch]
    await log.close()
