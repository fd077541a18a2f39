"""Ctrl-C may land in any of the library's functions. If the solver catches it and goes on, no command is doubled."""

import sys
from contextlib import contextmanager, suppress
from itertools import count

import numpy as np
import pytest

from livesteer import Field, Param, Steering, UsageError
from livesteer.frames.mailbox import Mailbox
from livesteer.model.cluster import Cluster
from livesteer.model.entries import Script
from livesteer.rank.collectives.comm import Alone
from livesteer.rank.log.opening import AttemptStart, LogSource
from livesteer.wire.receipts import ENTRIES
from tests.support.rank.log.ledger import chained
from tests.support.rank.replays import group, set_knobs, write

WHOLE = (0, 0, 4, 4)
ADD, MISS = write("add", "bed", 1.0, WHOLE), write("add", "bed", 1.0, (4, 0, 8, 4))


class Late(Exception):
    """What a solver's handler of SIGALRM might raise."""


@contextmanager
def interrupted_at(calls, error):
    """Python runs a signal's handler as a function begins, or as a built-in one returns."""
    left = count(calls, -1)

    def interrupt(frame, event, _):
        if event in ("call", "c_return") and "/livesteer/rank/" in frame.f_code.co_filename and not next(left):
            raise error

    sys.setprofile(interrupt)
    try:
        yield
        if next(left) < 0:
            assert issubclass(error, Exception), "the interrupt was swallowed"
            raise error  # It was taken for the command's own, and there are more calls to try.
    finally:
        sys.setprofile(None)


def outcome_of(folder, commands, calls, error):
    """What the cells and the receipts end as, or the refusal. None if the step has had fewer calls than that."""
    cluster = Cluster("run", "", [], [], [], shm_dir=str(folder))
    steering = Steering(Alone(), AttemptStart(Script("run"), None, 1, cluster), LogSource(None, None), "n")
    water = steering.mesh("water", domain=(0, 0, 8, 4), cells=(8, 4), fields={"bed": Field(writable=True)})
    steering.parameters("knobs", gain=Param(0.0))
    water["bed"] = lambda bed=np.zeros((1, 4, 4)): bed
    steering.on_access(lambda: water.set_layout(0, (0, 0), (4, 4)))
    box, entries, steps = Mailbox(cluster.node_dir("n")), chained([ADD, *commands]), count(1)

    def advance(times):
        for _ in range(times):
            steering._boundary._voter._called = False  # With no accounts, no clock delays a ballot or a batch.
            steering.end_step(step := next(steps), float(step), float)

    box.append(entries[:1])
    advance(4)
    box.append(entries[1:])
    steering._boundary._ahead = 0
    advance(1)
    assert steering.index == 1
    box.close()
    with suppress(error), interrupted_at(calls, error):
        advance(1)
        return None
    try:
        advance(4)
    except UsageError as error:
        with pytest.raises(UsageError, match="broke off"):
            steering.checkpoint()
        return str(error).partition(",")[0]
    rings = steering._commands._fates._rings
    fates = [(it := rings.read(ENTRIES, entry.index)) and it.fate for entry in entries[1:]]
    return water["bed"].mean(), rings.newest[ENTRIES], *fates


def all_outcomes(tmp_path, commands, error=KeyboardInterrupt):
    outcomes = set()
    for calls in count():
        (folder := tmp_path / str(calls)).mkdir()
        if (outcome := outcome_of(folder, commands, calls, error)) is None:
            assert calls > 30
            return outcomes
        outcomes.add(outcome)


def test_commands_that_share_a_vote_apply_once_and_get_their_receipts(tmp_path):
    commands = [ADD, MISS, set_knobs(gain=1.0), ADD]
    assert all_outcomes(tmp_path, commands) == {(3.0, 5, "applied", "missed", "applied", "applied")}


def test_any_other_command_gets_its_receipt_unless_its_batch_breaks_off_which_ends_the_attempt(tmp_path):
    """An interrupt within the write itself fails the command, which may have written by then."""
    failed = {(1.0, 2, "failed"), (2.0, 2, "failed")}
    ended = {(2.0, 2, "applied"), "a batch of commands broke off at step 6"}
    assert all_outcomes(tmp_path, [group(ADD)]) - failed == ended


def test_an_ordinary_exception_that_breaks_off_a_batch_ends_the_attempt_too(tmp_path):
    failed = {(1.0, 2, "failed"), (2.0, 2, "failed"), (1.0, 2, "rejected")}
    ended = {(2.0, 2, "applied"), "a batch of commands broke off at step 6"}
    assert all_outcomes(tmp_path, [group(ADD)], Late) - failed == ended
