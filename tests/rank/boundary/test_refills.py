"""`on_access` fills a writable field from another copy, which the solver brings up to date only after the step."""

import numpy as np
import pytest

import livesteer
from livesteer import Field, Param
from livesteer.model.entries import FORMAT, Command
from livesteer.rank.checking.steering import CheckedSteering
from tests.commands.ranks import Ranks
from tests.support.rank.replays import group, replay, set_knobs, write

WHOLE = (0, 0, 8, 4)


def own(name, **args):
    return Command("water#0", name, args, format=FORMAT)


def declared(steering, array):
    water = steering.mesh("water", domain=WHOLE, cells=(8, 4), fields={"bed": Field(writable=True)})
    water.set_layout([0, 0], [(0, 0), (4, 0)], [(4, 4), (8, 4)])
    water["bed"] = array

    @water.command
    def lift(target, first: float, second: float):
        for row, by in enumerate((first, second)):
            target.edit("bed", [row])[row] += by

    @water.command
    def fail(target):
        target.edit("bed")[...] += 100
        raise ValueError("no")

    return water


@pytest.mark.parametrize("kind", [livesteer.Steering, CheckedSteering])
@pytest.mark.parametrize("has_reaction", [False, True])
@pytest.mark.parametrize("seed", range(8))
def test_no_edit_is_undone_whatever_made_it(kind, has_reaction, seed):
    def solver(steering, rank):
        def download():
            host[0] = device.copy() if seed % 2 else host[0]
            host[0][...] = device

        device, host = np.zeros((2, 4, 4)), [np.zeros((2, 4, 4))]
        declared(steering, lambda: host[0])
        steering.on_access(download)
        if has_reaction:
            steering.react("applied", lambda: None)
        for step in 1, 2, 3:
            if steering.end_step(step, float(step), float, last=step == 3)[1]:
                device[...] = host[0]
        return device[:, 0, 0].tolist()

    random, sent, expected = np.random.default_rng(seed), [], np.zeros(2)
    for choice in random.integers(0, 5, 6):
        first, second = random.integers(0, 3, 2).astype(float).tolist()
        sent.append(own("lift", first=first, second=second) if choice < 3 else write("add", "bed", first, WHOLE))
        expected += (first, second) if choice < 3 else first
    assert replay(solver, *sent, kind=kind) == [expected.tolist()]


@pytest.mark.parametrize("is_group", [False, True])
def test_an_edit_stays_out_of_an_array_that_on_access_chooses_later(is_group):
    def solver(steering, rank):
        layers, shown, knobs = np.zeros((2, 2, 4, 4)), [], steering.parameters("knobs", layer=Param(0))
        declared(steering, lambda: shown[-1])
        steering.on_access(lambda: shown.append(layers[knobs["layer"]]))
        for step in 1, 2, 3:
            steering.end_step(step, float(step), float, last=step == 3)
        return layers[:, :, 0, 0].tolist()

    sent = [own("lift", first=1.0, second=2.0), set_knobs(layer=1), own("lift", first=4.0, second=8.0)]
    assert replay(solver, *([group(*sent)] if is_group else sent)) == [[[1, 2], [4, 8]]]


def test_a_failed_handlers_edit_is_not_kept_for_that():
    def declare(steering, rank):
        steering.on_access(lambda: host.fill(0))
        return declared(steering, lambda: host)

    host = np.zeros((2, 4, 4))
    ranks = Ranks(declare)
    assert ranks.apply(ranks.command("fail")).fate == "failed" and not host.any()


@pytest.mark.parametrize("dry_step", [None, 1, 2])
def test_a_hook_that_refills_only_some_cells_undoes_no_write(dry_step):
    """Only the left patch is wet. A write that outlasts the hook in the other says nothing of it."""

    def declare(steering, rank):
        steering.on_access(lambda: np.copyto(host[0], wet))
        steerings.append(steering)
        return declared(steering, lambda: host)

    host, wet, steerings = np.zeros((2, 4, 4)), np.zeros((4, 4)), []
    ranks = Ranks(declare)
    bindings = steerings[0]._publisher.bindings
    if dry_step:
        ranks.apply(write("add", "bed", 1.0, (4, 0, 8, 4)))
    if dry_step == 1:
        bindings.update_objects()
        bindings.note_solvers_turn()
    ranks.apply(write("add", "bed", 2.0, WHOLE))
    bindings.update_objects()  # Showing the step would.
    assert host[:, 0, 0].tolist() == [2, 3 if dry_step else 2]
