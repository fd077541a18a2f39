"""The checking mode, for solvers that end a step with one call."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import count
from threading import Barrier

import numpy as np
import pytest

from livesteer import Field, UsageError
from livesteer.model.entries import FORMAT, Command, Script
from livesteer.rank.checking.findings import Contract
from livesteer.rank.checking.steering import CheckedSteering
from livesteer.rank.log.opening import AttemptStart, LogSource
from tests.support.rank.checking.breaches import builtin, expect, water
from tests.support.rank.log.ledger import chained
from tests.support.rank.misuse import Threads


def run(solver, *commands):
    """`solver` declares a rank's objects, and returns the end of its step. Commands apply at step 2."""
    slots, barrier = [None] * 2, Barrier(2, timeout=60)

    def rank_main(rank):
        opening = AttemptStart(Script("run", chained(commands), [2] * len(commands)))
        try:
            with CheckedSteering(Threads(rank, slots, barrier), opening, LogSource(None, None), "node") as steering:
                end = solver(steering, rank)
                for step in range(1, 7):
                    end(step, step == 6)
        except UsageError as error:
            return str(error)
        return ""

    with ThreadPoolExecutor(2) as threads:
        (error,) = set(threads.map(rank_main, range(2)))
    return error


ENDINGS = {
    "last on one rank": (lambda rank, last: (lambda: [1.0, np.nan], last and rank), None),
    "unlike lengths": (lambda rank, last: (lambda: [1.0] * (1 + rank), last), Contract.SAME_CALLS),
    "a function on one rank": (lambda rank, last: (float if rank else None, last), Contract.SAME_CALLS),
    "last on one rank with no function": (lambda rank, last: (None, last and rank), Contract.SAME_CALLS),
    "no last": (lambda rank, last: (float, False), Contract.LAST_STEP),
}


@pytest.mark.parametrize("ending", ENDINGS)
def test_the_ranks_end_a_step_alike(ending, caplog):
    arguments, contract = ENDINGS[ending]

    def solver(steering, rank):
        def end(step, last):
            propose, last = arguments(rank, last)
            steering.end_step(step, step, propose, last=last)

        return end

    expect(run(solver), contract)
    assert "may be broken" not in caplog.text


def test_a_proposal_that_changes_when_it_is_repeated(caplog):
    def solver(steering, rank):
        return lambda step, last, calls=count(): steering.end_step(step, step, calls.__next__, last=last)

    assert run(solver) == "" and '"steady proposals" may be broken' in caplog.text


@pytest.mark.parametrize("mends", [False, True])
def test_a_proposal_that_mends_the_state_because_of_a_write(mends):
    def solver(steering, rank):
        mesh, (h, u, speed) = water(steering, rank, h=Field(writable=True), u="", speed=""), np.ones((3, 2, 4, 4))
        mesh["h"], mesh["u"], mesh["speed"] = lambda: h, lambda: u, lambda: speed

        def propose():
            if mends:
                u[h == 0] = 0
            return float(np.multiply(u, h, out=speed).max())

        return lambda step, last: steering.end_step(step, step, propose, last=last)

    expect(run(solver, builtin("set", value=0.0, region=[0, 0, 1, 1])), Contract.STEADY_PROPOSALS if mends else None)


@pytest.mark.parametrize("holders", [(0, 1), (1,)])
@pytest.mark.parametrize("takes", [True, False])
def test_a_request_that_is_left_in_its_queue_at_a_checkpoint(takes, holders, caplog):
    def note(target, number: int):
        pass

    def solver(steering, rank):
        queue = water(steering, rank).request(note) if rank in holders else []
        if rank in holders:
            steering._objects.own["water"]["h"] = lambda h=np.zeros((2, 4, 4)): h

        def end(step, last):
            steering.end_step(step, step, float, last=last)
            assert step != 2 or rank not in holders or list(queue) == [{"number": 5}]
            if takes:
                queue.clear()
            steering.checkpoint(together=True)

        return end

    assert run(solver, Command("water#0", "note", {"number": 5}, checked=True, queued=True, format=FORMAT)) == ""
    assert ('"requests taken" may be broken' in caplog.text) == (not takes and 0 not in holders)


@pytest.mark.parametrize("is_copy", [False, True])
def test_a_write_that_comes_before_the_reduction_must_last(is_copy):
    def solver(steering, rank):
        own, shown = np.zeros((2, 2, 4, 4))
        water(steering, rank)["h"] = lambda: shown if is_copy else own

        def end(step, last):
            shown[...] = own
            steering.end_step(step, step, float, last=last)

        return end

    expect(run(solver, builtin("add", value=1.0, region=[0, 0, 4, 1])), Contract.OWN_MEMORY if is_copy else None)


@pytest.mark.parametrize("side", [4, 5])
def test_the_layouts_callback_is_checked_though_nobody_looks(side):
    def solver(steering, rank):
        mesh, h = water(steering, rank), np.zeros((2, 4, 4))
        mesh["h"] = lambda: h
        corners = np.array([(8 * rank, 0), (8 * rank + 4, 0)])
        steering.on_access(lambda: mesh.set_layout([0, 0], corners, corners + np.array((4, 8 - side))))
        return lambda step, last: steering.end_step(step, step, float, last=last)

    expect(run(solver), None if side == 4 else Contract.FITTING_ARRAYS)


@pytest.mark.parametrize("reader", ["nobody", "on_access", "on_edit", "binding"])
def test_no_hook_may_use_what_the_proposal_works_out(reader):
    def solver(steering, rank):
        mesh, levels, worked_out = water(steering, rank), np.zeros((2, 2, 4, 4)), [0]
        mesh["h"] = lambda: levels[worked_out[0] % 2 if reader == "binding" else 0]

        def hook(name, *_):
            levels[0, 0, 0, 0] = worked_out[0] * (reader == name) or levels[0, 0, 0, 0]

        def end(step, last):
            levels[1] += 1
            steering.end_step(step, step, lambda: worked_out.__setitem__(0, step) or 1.0, last=last)

        steering.on_access(partial(hook, "on_access"))
        mesh.on_edit = partial(hook, "on_edit")
        return end

    error = run(solver, builtin("add", value=1.0, region=[0, 0, 4, 1]))
    expect(error, None if reader == "nobody" else Contract.INDEPENDENT_HOOKS)
