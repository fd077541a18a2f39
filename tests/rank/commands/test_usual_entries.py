"""native/trials.c has a shortcut for choosing entries. It must give up, or choose just what the full rule does."""

from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

import livesteer
from livesteer import Field, Param
from livesteer.model.entries import FORMAT, SCHEDULE, Blob, Command, Script
from livesteer.rank.collectives.comm import Alone
from livesteer.rank.log.opening import AttemptStart, LogSource
from tests.support.rank.log.ledger import chained
from tests.support.rank.replays import group, replay, set_knobs, write

WHOLE, STEP = (0, 0, 4, 4), 5
ADD = write("add", "bed", 1.0, WHOLE)
REQUEST = Command("water#0", "refine", {}, checked=True, queued=True, format=FORMAT)
USUAL = [ADD, set_knobs(gain=1.0), REQUEST, replace(ADD, effects=("dt",), after_step=STEP - 1)]
UNUSUAL = [
    *[replace(ADD, **it) for it in ({"surveyed": True}, {"precedes": (1,)}, {"at_step": 9}, {"format": 4})],
    *[replace(ADD, **it) for it in ({"after_step": STEP}, {"effects": ("dt", "ground")}, {"key": "other#0"})],
    replace(ADD, args=ADD.args | {"ids": [1]}),
    replace(ADD, args=ADD.args | {"field": "far"}),
    replace(ADD, blob=Blob("values", "0" * 64, "f8", (9,))),
    replace(REQUEST, queued=False),
    group(ADD),
]
TROUBLES = st.sampled_from(["", "", "", "skipped", "holder", "remote", "held", "repeated", "applied"])


@settings(derandomize=True, max_examples=600, deadline=None)
@given(st.lists(st.sampled_from(USUAL), max_size=2), st.none() | st.sampled_from(UNUSUAL), st.integers(1, 2), TROUBLES)
def test_the_shortcut_chooses_what_the_full_rule_does(usual, unusual, attempt, trouble):
    sent = [*usual, unusual or ADD]
    script = Script("run", holds=((9, STEP if trouble == "held" else STEP - 1),))
    steering = livesteer.Steering(Alone(), AttemptStart(script, None, attempt), LogSource(None, None), "n")
    steering.react("applied" if trouble == "applied" else "ground", lambda: None)
    commands = steering._commands
    commands.timeline.step = STEP
    commands.payloads.expect_script(len(sent))
    assert commands.ledger.take(chained(sent))
    if trouble == "skipped":
        commands.payloads.skipped = frozenset([len(sent)])
    elif trouble == "holder":
        commands._applier.holders["other#0"] = 0
    elif trouble == "remote":
        commands._applier.remote.add(("water#0", "far", False))
    elif trouble == "repeated":
        commands.repeated_at = STEP
    chosen = commands.tentative.usual_entries(0, len(sent))
    assert chosen is None or (chosen, False) == commands._sharing_a_vote(len(sent))
    assert chosen == sent or unusual or trouble


def test_a_schedule_that_waits_does_not_have_on_access_called():
    def solver(steering, rank):
        water = steering.mesh("water", domain=WHOLE, cells=(4, 4), fields={"bed": Field(writable=True)})
        steering.parameters("knobs", gain=Param(0.0))
        bed, steps = steering.empty((1, 4, 4)), []
        bed[...] = 0
        water["bed"] = lambda: bed
        steering.on_access(lambda: (steps.append(steering.step), water.set_layout(0, (0, 0), (4, 4))))
        for step in range(1, 13):
            steering.end_step(step, float(step), float)
        return {it for it in steps if it > 2}, bed.min()

    assert replay(solver, Command("", SCHEDULE, {"at_step": 9}, parts=(ADD,), format=FORMAT)) == [({9}, 1.0)]
