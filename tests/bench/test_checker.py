"""The checker passes an honest run, and catches each planted fault, with a replay and without one.

The run is a one-rank Saltmarsh whose hook answers with Livesteer's views, and cheats as it is told.
"""

from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

import saltmarsh
from bench.answers import Extreme, Patches, compact
from bench.check import check
from bench.peers.marsh import Marsh, repeat_commands
from bench.record import Asked, Header, Logged, Ordered, Record
from bench.workload import Action, Grid, Lattice, Load, Question
from livesteer.model.parts import Layout, MeshPart
from livesteer.model.pieces import make_pieces
from livesteer.model.spec import Field
from livesteer.model.view import Again, load_view
from livesteer.views import batch

OPTIONS = saltmarsh.Options(ranks=1, patches=64, patch_size=8, steps=7, witness=True, steering=False, seed=5)
BOX = (0.001, 0.002, 11999.997, 7999.996)
OTHER_BOX = (0.0, 0.0, 1000.0, 1000.0)
COMMANDS = {2: [("set", 3.5), ("add", 1.25)], 5: [("add", 7.125)]}  # by step
QUESTIONS = [
    *(Question("window", field, BOX, (50, 80)) for field in ("level", "age", "inflow")),
    Question("line", "level", BOX, (100,)),
    Question("probe", "level", (3000.1, 4000.1, 0.0, 0.0)),
    Question("max", "speed", (1000.1, 500.1, 9000.1, 7000.1)),
    Question("min", "age", BOX, whole=True),
    Question("layout", "", BOX, (4000,), whole=True),
    Question("layout", "", (1000.1, 500.1, 9000.1, 7000.1), (10,)),
]


def answer(spec, part, step, question):
    kind, box, shape = question.kind, list(question.box), question.shape
    args = {"field": question.field, "region": box}
    if kind == "window":
        args["shape"] = list(shape)
    elif kind == "line":
        args = {"field": question.field, "start": box[:2], "end": box[2:], "samples": shape[0]}
    elif kind == "probe":
        args = {"field": question.field, "at": box[:2]}
    elif kind == "layout":
        args = {"region": box, "limit": shape[0]}
    path, pieces = spec.views[kind].path, make_pieces(spec, [part], step, 0.0)
    result = Again(load_view(path).plan(spec, args, 1))
    while isinstance(result, Again):
        found = batch.split([batch.answer(batch.pack(1, spec.key, path, result.plan), lambda key: pieces)])
        result = batch.finish(spec, path, result.plan, found[1], True)
    return compact(kind, SimpleNamespace(**result))


class Run:
    def __init__(self, fault=None):
        self.fault, self.before = fault, None
        self.record = Record(Header(Load(seed=0), None, 0.0))
        saltmarsh.run(OPTIONS, self.boundary)

    def boundary(self, boundary):
        marsh, step, record = Marsh(boundary), boundary.step, self.record
        record.header.grid = Grid(tuple(boundary.domain), tuple(boundary.cells))
        self.steer(marsh, step)
        layout, fields = marsh.layout, {name: array.copy() for name, array in boundary.fields.items()}
        if step == 3 and self.fault == "mixed steps":
            for name in ("level", "age"):
                fields[name][layout.row[::2]] = self.before[name][layout.row[::2]]
        if step == 3 and self.fault == "a missing piece":
            layout = Layout(layout.level[1:], layout.lo[1:], layout.hi[1:], layout.row[1:])
        self.before = fields
        spec = replace(marsh.spec, fields=marsh.spec.fields | {"age": Field()})
        for question in QUESTIONS:
            got = answer(spec, MeshPart(0, layout, fields), step, question)
            times = (step + 0.5, step + 0.5, step + 0.6)
            record.asked.append(Asked(0, question, *times, attempt=1, step=step, index=len(record.logged), answer=got))

    def steer(self, marsh, step):
        record, due = self.record, []
        box = Lattice(record.header.grid).around((2000.0, 2000.0, 5000.0, 6000.0))
        for name, value in COMMANDS.get(step, ()):
            index, args = len(record.logged) + 1, {"field": "inflow", "value": value, "region": list(box)}
            record.logged.append(Logged(index, "water", name, args, step, "applied"))
            record.ordered.append(Ordered(0, index, Action(name, box, value), 0, 0, step, "applied", "", index, step))
            due.append((name, args))
        cheats = {"a command applied twice": due + due[-1:], "two commands swapped": due[::-1]}
        for name, args in cheats.get(self.fault, due):
            marsh.apply("water", name, args)


@pytest.fixture
def honest():
    return Run().record


@pytest.mark.parametrize("ranks", [1, 3])
def test_an_honest_run_passes_against_a_replay_on_any_number_of_ranks(honest, ranks):
    options = saltmarsh.Options(ranks=ranks, patches=64, patch_size=8, witness=True, steering=False, seed=5)
    verdict = check(honest, options, owners=ranks == 1, steer=repeat_commands(honest))
    assert verdict.faults == []
    assert verdict.checked == verdict.answers == 8 * len(QUESTIONS)


def test_an_honest_run_passes_with_no_replay(honest):
    verdict = check(honest)
    assert (verdict.faults, verdict.checked, verdict.weakly) == ([], 8 * 6, 8)


@pytest.mark.parametrize(
    ("fault", "by_witness", "by_replay"),
    [
        ("mixed steps", "window age at step 3", "window level at step 3"),
        ("a missing piece", "leave a hole", "window level at step 3"),
        ("a command applied twice", "what the commands add up to", "its samples differ"),
        ("two commands swapped", "what the commands add up to", "its samples differ"),
    ],
)
def test_a_planted_fault_is_caught_by_the_witness_and_by_the_replay(fault, by_witness, by_replay):
    record = Run(fault).record
    witnessed = check(record).faults
    assert any(by_witness in symptom for symptom in witnessed)
    replayed = check(record, OPTIONS, steer=repeat_commands(record)).faults
    assert any(by_replay in symptom for symptom in replayed if symptom not in witnessed)


def test_a_maximum_must_be_right_and_where_it_is_said_to_be(honest):
    last, before = [asked for asked in honest.asked if asked.question.kind == "max"][:-3:-1]
    last.answer = replace(last.answer, value=float(np.nextafter(last.answer.value, 0)))
    before.answer = replace(before.answer, position=(8999.0, 501.0))
    position, value = check(honest, OPTIONS, steer=repeat_commands(honest)).faults
    assert "its position" in position
    assert "and the replay" in value


@pytest.mark.parametrize(("side_m", "faults"), [(1.0, 0), (3000.0, 2)])
def test_an_empty_answer_is_a_fault_only_where_the_region_must_hold_a_cell(honest, side_m, faults):
    box = (10.0, 10.0, 10.0 + side_m, 10.0 + side_m)
    honest.asked[0].question, honest.asked[0].answer = Question("max", "age", box), Extreme(None, None)
    honest.asked[1].question, honest.asked[1].answer = Question("layout", "", box, (10,)), Patches(0, b"", b"")
    assert len(check(honest).faults) == faults


def log_twice(record):
    record.logged.append(replace(record.logged[-1], index=4))


def log_swapped(record):
    record.ordered[0].number, record.ordered[1].number = 2, 1


def log_a_refusal(record):
    record.ordered[0].status, record.ordered[0].acked = "refused", None


def log_another_box(record):
    entry = record.logged[-1]
    entry.args = entry.args | {"region": list(OTHER_BOX)}


def log_again_with_another_box(record):
    log_twice(record)
    log_another_box(record)


def log_a_refusal_with_another_box(record):
    log_another_box(record)
    record.ordered[-1].status, record.ordered[-1].acked = "refused", None


def go_backwards(record):
    record.asked[0].sent = record.asked[0].done = 1.9


def miss_own_write(record):
    record.ordered[-1].confirmed = 4.0


def list_twice(record):
    asked = record.asked[-1]
    asked.answer = replace(asked.answer, keys=asked.answer.keys[:8] + asked.answer.keys[:-8])


@pytest.mark.parametrize(
    ("tamper", "symptom"),
    [
        (log_twice, "more than once"),
        (log_swapped, "command 2 is in the log ahead of its command 1"),
        (log_a_refusal, "was refused, yet is in the log"),
        (lambda record: record.logged.pop(), "was acked as entry 3"),
        (log_another_box, "client 0's command 3 (add)"),
        (log_again_with_another_box, "more than once"),
        (log_a_refusal_with_another_box, "was refused, yet is in the log"),
        (go_backwards, "went backwards"),
        (miss_own_write, "misses the client's own command"),
        (list_twice, "overlap"),
    ],
)
def test_a_broken_promise_is_named(honest, tamper, symptom):
    tamper(honest)
    assert any(symptom in fault for fault in check(honest).faults)


@pytest.mark.parametrize(("copies", "symptom"), [(0, "was acked as entry 4"), (1, None), (2, "more than once")])
def test_commands_that_drew_the_same_mark_are_each_counted(honest, copies, symptom):
    first, entry = honest.ordered[-1], honest.logged[-1]
    order, args = replace(first.order, box=OTHER_BOX), entry.args | {"region": list(OTHER_BOX)}
    honest.ordered.append(replace(first, client=1, order=order, index=4, step=9))
    honest.logged += [replace(entry, index=4 + copy, args=args, step=9) for copy in range(copies)]
    faults = check(honest).faults
    assert len(faults) == bool(symptom)
    assert all("client 1's" in fault and symptom in fault for fault in faults)
