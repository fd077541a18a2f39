"""Unusual calls that are no mistake, and so must neither end the run nor be refused."""

import numpy as np
import pytest

import livesteer
from livesteer import BadRequest, Param
from livesteer.model.entries import Command, Entry, Progress, Script, chain, genesis
from livesteer.rank.collectives.comm import Alone
from livesteer.rank.log.opening import AttemptStart, LogSource
from livesteer.wire import codec
from tests.support.rank.objects.values import steered  # noqa: F401


@pytest.mark.parametrize("step", [np.int32(32768), np.uint64(1), np.int16(1)])
def test_steps_may_be_numpy_integers(step):
    steering = livesteer.attach()
    steering.apply(step)
    assert steering.agree(2.0) == 2.0


def test_a_solver_may_count_its_steps_in_floats(steered, monkeypatch):  # noqa: F811
    steering, step_during = steered
    apply, publish, knobs = steering.apply, steering.publish, steering.parameters("knobs", gain=Param(1.0))
    monkeypatch.setattr(steering, "apply", lambda step: apply(float(step)))
    monkeypatch.setattr(steering, "publish", lambda step, time: publish(float(step), time))
    outcome, reply = step_during(lambda run: (run["knobs"].set(gain=2).wait(), run["knobs"].values()))
    assert (outcome.status, knobs["gain"], type(outcome.step), type(reply.step)) == ("applied", 2, int, int)
    assert codec.decoder(Progress).decode(steering.checkpoint()).outcomes[0].step == outcome.step


def test_a_handler_may_add_a_reaction_to_its_own_effect():
    body = codec.encode(Command("knobs#0", "watch", {}, effects=("watched",)))
    script = Script("run", [Entry(1, body, chain(genesis("run"), body))], [0])
    steering, steps = livesteer.Steering(Alone(), AttemptStart(script), LogSource(None, None), "node"), []

    @steering.parameters("knobs").command(effects=("watched",))
    def watch(target):
        steering.react("watched", lambda: steps.append(steering.step))

    assert steering.apply(0) == {"applied", "watched"} and steps == [0]


def test_an_error_may_name_a_file_that_is_not_utf8(steered, monkeypatch):  # noqa: F811
    monkeypatch.setattr("livesteer.rank.commands.applier.logger.disabled", True)  # xdist can't carry such text
    steering, step_during = steered

    @steering.parameters("knobs").command
    def load(target):
        raise ValueError("no caf\udce9")

    assert step_during(lambda run: run["knobs"].load().wait()).error == "ValueError: no caf?"


def test_an_upload_is_held_to_its_own_range_alone(steered):  # noqa: F811
    steering, step_during = steered
    steering.parameters("knobs", depths=Param(type="array"), shares=Param(type="array", high=1))
    large = np.full(100_000, 5.0)
    assert step_during(lambda run: run["knobs"].set(depths=large).wait()).status == "applied"
    with pytest.raises(BadRequest, match="shares must be at most 1"):
        step_during(lambda run: run["knobs"].set(shares=large).wait())
