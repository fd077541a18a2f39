"""Applying entries together must give what applying them one by one does."""

import numpy as np
import pytest
from msgspec.structs import replace

import livesteer
from livesteer.frames.control import OUTCOME_RING
from livesteer.frames.writer import FrameWriter
from livesteer.model.cluster import Cluster
from livesteer.model.entries import Command, Entry, Script, chain, genesis
from livesteer.rank.applier import Applier
from livesteer.rank.comm import Alone
from livesteer.rank.opening import Opening, Source
from livesteer.rank.writes import record_applied
from livesteer.wire import codec, runs

STEPS, EACH = 6, 40
TRIANGLE = {"type": "Polygon", "coordinates": [[[0, 0], [6, 0], [0, 1]]]}


def script():
    random, digest, entries = np.random.default_rng(3), genesis("run"), []
    for index in range(1, STEPS * EACH + 1):
        left, value = random.uniform(0, 9), random.normal()
        write = {
            "field": "abc"[index // 7 % 3] if index % 80 < 40 else random.choice(["a", "b", "c"]),
            "value": value,
            "region": [left, 0.2 * (index % 2), left + 3, 1],
        }
        name, effects = random.choice(["add", "add", "set"]), ("react",) * (index % 23 == 0)
        kinds = [
            Command("knobs#0", "set", {"gain": value}, stock=True),
            Command("water#0", "scale", {}),
            Command("gone#0", name, write, stock=True),
            Command("water#0", name, write | {"region": TRIANGLE}, stock=True),
            Command("water#0", name, write, effects=effects, stock=True),
        ]
        body = codec.encode(kinds[min(random.integers(25), 4)])
        entries.append(Entry(index, body, digest := chain(digest, body)))
    return Script("run", entries, [1 + place // EACH for place in range(len(entries))], skipped=[5, 50])


def replay(folder):
    """Every state that the simulation's own code could see, and the outcomes."""
    opening = Opening(script(), None, 1, Cluster("run", "", [], [], [], shm_dir=str(folder)))
    steering, seen = livesteer.Steering(Alone(), opening, Source(None, None), "n"), []
    fields = {"a": livesteer.Field(low=-2, high=2), "b": livesteer.Field(static=True), "c": livesteer.Field(dtype="f4")}
    water = steering.mesh("water", domain=(0, 0, 12, 1), cells=(48, 4), fields=fields)
    knobs = steering.parameters("knobs", gain=livesteer.Param(1.0))
    lo = np.stack([np.arange(6) * 4, np.zeros(6, int)], axis=1)
    water.set_layout(np.zeros(6), lo, lo + 4)
    for name, field in fields.items():
        water[name] = steering.empty((6, 4, 4), field.dtype)
        water[name][...] = 0

    def look():
        seen.append((steering.index, knobs["gain"], *[water[name].tobytes() for name in fields]))

    @water.command
    def scale(target):
        look()
        target.edit("b")[...] *= knobs["gain"]

    def react():
        look()
        water.set_layout(np.zeros(6), water.layout.lo[::-1], water.layout.hi[::-1])

    steering.react("react", react)
    for step in range(1, STEPS + 1):
        steering.agree(1.0)
        seen.append(steering.apply(step))
        look()
        steering.publish(step, 0.0)
    assert steering.index == STEPS * EACH
    return seen, steering.checkpoint(), steering._writer.control.outcomes.tobytes()


@pytest.mark.parametrize("frames", [True, False])
def test_handlers_reactions_and_outcomes_see_no_difference(tmp_path, monkeypatch, frames):
    monkeypatch.setattr("livesteer.model.budget.Budget.frame_due", lambda self, news: frames)
    many, results = Applier.apply_until, []
    for stops in ({"applied"}, {"react"}):  # every command has the first effect
        monkeypatch.setattr(Applier, "apply_until", lambda it, step, *_, stops=stops: many(it, step, 0, stops))
        (folder := tmp_path / str(len(results))).mkdir()
        results.append(replay(folder))
    assert results[0] == results[1]
    assert len(set(results[0][0])) > 2 * STEPS + 5


def test_runs_of_writes_end_as_their_handlers_would_have_them(tmp_path, monkeypatch):
    (apart := tmp_path / "apart").mkdir()
    monkeypatch.setattr("livesteer.rank.applier._FEW_RECORDS", 2)
    together = replay(tmp_path)
    assert max(len(run.bodies) for run in runs.runs_of(script().entries, genesis("run")) if run.kind) > 5
    monkeypatch.setattr(runs, "_as_write", lambda body: (None, b""))
    assert replay(apart) == together


def test_a_runs_outcomes_wrap_round_the_ring(tmp_path):
    run = max(runs.runs_of(script().entries, genesis("run")), key=lambda it: len(it.bodies))
    run = replace(run, first=OUTCOME_RING - 1, last=OUTCOME_RING - 2 + len(run.bodies))
    together, apart = (FrameWriter(tmp_path, 1, rank, 2) for rank in range(2))
    record_applied(together.control.outcomes, [run], 7, list(range(len(run.bodies))))
    for pieces, index in enumerate(range(run.first, run.last + 1)):
        apart.record(run.entry(index), 7, "applied", pieces, "")
    assert run.last >= OUTCOME_RING and together.control.outcomes.tobytes() == apart.control.outcomes.tobytes()


@pytest.mark.parametrize("few", [0, STEPS * EACH])
def test_a_solver_may_count_its_steps_in_floats(tmp_path, monkeypatch, few):
    monkeypatch.setattr("livesteer.rank.applier._FEW_RECORDS", few)
    apply, outcomes = livesteer.Steering.apply, []
    for kind in (int, float):
        monkeypatch.setattr(livesteer.Steering, "apply", lambda it, step, kind=kind: apply(it, kind(step)))
        (folder := tmp_path / kind.__name__).mkdir()
        outcomes.append(replay(folder)[2])
    assert outcomes[0] == outcomes[1]
