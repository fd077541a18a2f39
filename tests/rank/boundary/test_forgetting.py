"""Nothing that the solver has shown outlives a change: neither its layouts, nor its functions' answers."""

import numpy as np
import pytest

import livesteer
from livesteer import Field, Param, commands
from livesteer.model.cluster import Cluster
from livesteer.model.entries import FOLLOW, FORMAT, Command, Script
from livesteer.rank.checking.steering import CheckedSteering
from livesteer.rank.log.opening import AttemptStart, LogSource
from tests.commands.ranks import Ranks
from tests.support.rank.boundary.quiet import run  # noqa: F401
from tests.support.rank.replays import group, replay, set_knobs, write

LEFT, WHOLE = (0, 0, 4, 4), (0, 0, 8, 4)
KINDS = pytest.mark.parametrize("kind", [livesteer.Steering, CheckedSteering])


class Swapping:
    """Two patches, which a regrid swaps. Only `on_access` sets the layout."""

    def __init__(self, steering):
        self.steering, self.places, self.bed = steering, np.array([0, 1]), np.zeros((2, 4, 4))
        self.water = steering.mesh("water", domain=WHOLE, cells=(8, 4), fields={"bed": Field(writable=True)})
        self.water["bed"] = lambda: self.bed
        self.water.command(self.swap)
        self.water.command(self.fail)
        self.water.request(lambda target: None, name="regrid", effects=("regrid",))
        steering.parameters("knobs", gain=Param(0.0))
        steering.react("regrid", self.swap)
        steering.on_access(self.lay_out)

    def swap(self, target=None):
        self.places, self.bed = self.places[::-1], self.bed[::-1].copy()

    def fail(self, target):
        raise ValueError("no")

    def lay_out(self):
        lo = np.stack([4 * self.places, [0, 0]], 1)
        self.water.set_layout([0, 0], lo, lo + 4)

    def from_the_left(self):
        return self.bed[self.places.argsort(), 0, 0].tolist()


def three_steps(steering, propose=float):
    for step in 1, 2, 3:
        steering.end_step(step, float(step), propose, last=step == 3)


@KINDS
@pytest.mark.parametrize("propose", [float, None])
@pytest.mark.parametrize("is_group", [False, True])
@pytest.mark.parametrize("name", ["swap", "regrid"])
@pytest.mark.parametrize(("format", "expected"), [(FORMAT, [5, 0]), (6, [0, 5])])
def test_a_write_after_a_regrid_finds_its_patch(kind, propose, is_group, name, format, expected):
    def solver(steering, rank):
        model = Swapping(steering)
        three_steps(steering, propose)
        return model.from_the_left()

    request = {"checked": True, "queued": True, "effects": ("regrid",)} if name == "regrid" else {}
    sent = [Command("water#0", name, {}, format=format, **request), write("set", "bed", 5.0, LEFT, format)]
    assert replay(solver, *([group(*sent)] if is_group else sent), kind=kind) == [expected]


def test_a_failed_group_is_taken_back_though_the_layout_was_set_again():
    models = []
    ranks = Ranks(lambda steering, rank: models.append(Swapping(steering)) or models[0].water)
    models[0].lay_out()
    result = ranks.apply(write("set", "bed", 5.0, LEFT), set_knobs(gain=1.0), ranks.command("fail"))
    assert (result.fate, result.undone, models[0].from_the_left()) == ("failed", True, [0, 0])
    assert result.dealt  # Without it, a resume that deals the patches otherwise would have to fail on the same ranks.


@KINDS
@pytest.mark.parametrize("last", [False, True])
def test_the_layout_is_set_again_after_apply(run, kind, last, tmp_path, monkeypatch):  # noqa: F811
    monkeypatch.setattr("livesteer.rank.log.ending.Sealer.seal", lambda *_: None)  # There is no log.
    run.cluster = Cluster("other", "", run.cluster.gateways, [], [], shm_dir=str(tmp_path))
    opening = AttemptStart(Script("other"), None, 1, run.cluster)
    model = Swapping(steering := kind(run, opening, LogSource(None, None), "n"))
    steering.agree(1.0)
    steering.apply(1, 1.0, last=last)
    model.swap()
    steering.publish(1, 1.0)
    assert model.water.layout.lo[:, 0].tolist() == [4, 0]


@pytest.mark.parametrize("propose", [float, None])
@pytest.mark.parametrize("is_group", [False, True])
def test_a_write_goes_to_the_array_that_a_set_has_chosen(propose, is_group):
    def solver(steering, rank):
        layers, knobs = np.zeros((2, 4, 8)), steering.parameters("knobs", layer=Param(0))
        water = steering.mesh("water", domain=WHOLE, cells=(8, 4), fields={"salt": Field(writable=True)})
        water.set_layout(0, (0, 0), (8, 4))
        water["salt"] = lambda: layers[knobs["layer"]]
        three_steps(steering, propose)
        return layers[:, 0, 0].tolist()

    sent = [write("set", "salt", 1.0, WHOLE), set_knobs(layer=1), write("set", "salt", 2.0, WHOLE)]
    assert replay(solver, *([group(*sent)] if is_group else sent)) == [[1, 2]]


@pytest.mark.parametrize("source", ["function", "on_access"])
@pytest.mark.parametrize(("format", "depth"), [(FORMAT, 2), (6, 4)])
def test_a_where_sees_the_writes_before_it(source, format, depth):
    def solver(steering, rank):
        bed, shown = np.full((4, 8), -1.0), np.zeros((4, 8))
        water = steering.mesh("water", domain=WHOLE, cells=(8, 4), fields={"bed": Field(writable=True), "depth": ""})
        water.set_layout(0, (0, 0), (8, 4))
        water["bed"], water["depth"] = lambda: bed, lambda: -bed if source == "function" else shown
        steering.on_access(lambda: np.negative(bed, out=shown))
        specs.append(water.spec)
        three_steps(steering, None)
        return -bed[0, 0]

    specs = []
    replay(solver)
    args, _ = commands.prepare(specs[0], "add", {"field": "bed", "value": -1.0, "where": "depth < 2"})
    dredge = Command("water#0", "add", args, builtin=True, format=format)
    assert replay(solver, group(dredge, dredge, dredge)) == [depth]


def test_on_access_cannot_undo_a_set_that_the_solver_has_yet_to_hear_of():
    def solver(steering, rank):
        model, own = Swapping(steering), {"gain": 0.0}
        knobs = steering._objects.own["knobs"]
        steering.on_access(lambda: (model.lay_out(), knobs.__setitem__("gain", own["gain"])))
        for step in 1, 2, 3:
            if "gain" in steering.end_step(step, float(step), float, last=step == 3)[1]:
                own["gain"] = knobs["gain"] + 1
        return own["gain"], knobs["gain"]

    assert replay(solver, set_knobs(gain=2.0, effects=("gain",)), write("set", "bed", 5.0, LEFT)) == [(3, 3)]


@KINDS
@pytest.mark.parametrize("makes_new_array", [False, True])
def test_on_access_cannot_undo_a_write_that_the_solver_has_yet_to_hear_of(kind, makes_new_array):
    """The field is a copy, which the solver takes back after the step."""

    def solver(steering, rank):
        def download():
            if makes_new_array:
                host[0] = device.copy()
            host[0][...] = device

        device, host = np.zeros((4, 8)), [np.zeros((4, 8))]
        water = steering.mesh("water", domain=WHOLE, cells=(8, 4), fields={"bed": Field(writable=True)})
        water.set_layout(0, (0, 0), (8, 4))
        water["bed"] = lambda: host[0]
        water.request(lambda target: None, name="note")
        steering.on_access(download)
        for step in 1, 2, 3:
            if steering.end_step(step, float(step), float, last=step == 3)[1]:
                device[...] = host[0]
        return device[0, ::4].tolist()

    note = Command("water#0", "note", {}, checked=True, queued=True, format=FORMAT)
    sent = [write("set", "bed", 0.0, LEFT), note, write("add", "bed", 2.0, WHOLE), note, write("add", "bed", 3.0, LEFT)]
    assert replay(solver, *sent, note, write("add", "bed", 1.0, WHOLE), note, kind=kind) == [[6, 3]]


def test_a_write_stays_out_of_an_array_that_on_access_chooses_later():
    def solver(steering, rank):
        layers, shown = np.zeros((2, 4, 8)), []
        knobs = steering.parameters("knobs", layer=Param(0))
        water = steering.mesh("water", domain=WHOLE, cells=(8, 4), fields={"salt": Field(writable=True)})
        water.set_layout(0, (0, 0), (8, 4))
        water["salt"] = lambda: shown[-1]
        steering.on_access(lambda: shown.append(layers[knobs["layer"]]))
        three_steps(steering)
        return layers[:, 0, 0].tolist()

    sent = [write("set", "salt", 1.0, WHOLE), set_knobs(layer=1), write("add", "salt", 2.0, WHOLE)]
    assert replay(solver, *sent) == [[1, 2]]


@KINDS
@pytest.mark.parametrize("format", [FORMAT, 6, 4])
@pytest.mark.parametrize("first", ["handler", "reaction", "write with a reaction", "write"])
def test_on_access_cannot_undo_any_kind_of_change_to_a_field(kind, format, first):
    """As above. The hook is called again for the later commands, and for the last step's frame."""

    def solver(steering, rank):
        def dump(target):
            target.edit("bed")[...] += 2

        device, host = np.zeros((4, 8)), np.zeros((4, 8))
        water = steering.mesh("water", domain=WHOLE, cells=(8, 4), fields={"bed": Field(writable=True)})
        water.set_layout(0, (0, 0), (8, 4))
        water["bed"] = lambda: host
        water.command(dump)
        water.command(lambda target: None, name="note", effects=("noted",))
        water.request(lambda target: None, name="order", effects=("ordered",))
        steering.react("ordered", lambda: dump(water))
        if first == "write with a reaction":
            steering.react("applied", lambda: None)
        steering.on_access(lambda: np.copyto(host, device))
        for step in 1, 2:
            if steering.end_step(step, float(step), float, last=step == 2)[1]:
                steering._publisher.bindings.update_objects()  # Showing the step would.
                device[...] = host
        return device[0, ::4].tolist()

    change = {
        "handler": Command("water#0", "dump", {}, format=format),
        "reaction": Command("water#0", "order", {}, checked=True, queued=True, effects=("ordered",), format=format),
    }.get(first, write("add", "bed", 2.0, WHOLE, format))
    note = Command("water#0", "note", {}, effects=("noted",), format=format)
    sent = change, note, write("add", "bed", 3.0, LEFT, format), note
    assert replay(solver, *sent, kind=kind) == [[5, 2]]


def test_a_handlers_edit_stays_out_of_an_array_that_on_access_chooses_later():
    def solver(steering, rank):
        layers, shown = np.zeros((2, 4, 8)), []
        knobs = steering.parameters("knobs", layer=Param(0))
        water = steering.mesh("water", domain=WHOLE, cells=(8, 4), fields={"salt": Field(writable=True)})
        water.set_layout(0, (0, 0), (8, 4))
        water["salt"] = lambda: shown[-1]
        water.command(lambda target: target.edit("salt").fill(1), name="fill")
        steering.on_access(lambda: shown.append(layers[knobs["layer"]]))
        three_steps(steering)
        return layers[:, 0, 0].tolist()

    sent = [Command("water#0", "fill", {}, format=FORMAT), set_knobs(layer=1), write("add", "salt", 2.0, WHOLE)]
    assert replay(solver, *sent) == [[1, 2]]


@pytest.mark.parametrize(("hands_over", "expected"), [(False, 2), (True, 1.5)])
def test_on_access_cannot_undo_a_set_that_its_reaction_has_left_for_the_solver(hands_over, expected):
    def solver(steering, rank):
        model, own = Swapping(steering), {"gain": 0.0}
        knobs = steering._objects.own["knobs"]
        steering.on_access(lambda: (model.lay_out(), knobs.__setitem__("gain", own["gain"])))
        steering.react("gain", lambda: own.update(gain=min(knobs["gain"], 1.5)) if hands_over else None)
        for step in 1, 2:
            steering.end_step(step, float(step), float)
        return knobs["gain"]

    assert replay(solver, set_knobs(gain=2.0, effects=("gain",)), write("set", "bed", 5.0, LEFT)) == [expected]


def test_on_access_cannot_undo_what_a_series_has_set_before_the_reduction():
    def solver(steering, rank):
        def propose():
            steering._publisher.bindings.update_objects()  # Showing the step would.
            return 1.0

        knobs, seen = steering.parameters("knobs", gain=Param(0.0)), [0.0]
        steering.on_access(lambda: knobs.__setitem__("gain", seen[-1]))
        for step in range(1, 7):
            steering.end_step(step, float(step), propose)
            seen.append(knobs["gain"])
        return seen[2:]

    columns = {"times": np.array([0.0, 8.0]), "values": np.array([0.0, 8.0])}
    assert replay(solver, Command("", FOLLOW, columns, parts=(set_knobs(gain=0.0),), format=FORMAT)) == [
        [2, 3, 4, 5, 6]
    ]


def test_a_change_that_has_reached_the_solver_does_not_show_on_access_to_be_harmless():
    def solver(steering, rank):
        def fill(target):
            target.edit("bed")[...] = device[...] = 1

        device, host = np.zeros((4, 8)), np.zeros((4, 8))
        water = steering.mesh("water", domain=WHOLE, cells=(8, 4), fields={"bed": Field(writable=True)})
        water.set_layout(0, (0, 0), (8, 4))
        water["bed"] = lambda: host
        water.command(fill)
        steering.on_access(lambda: np.copyto(host, device))
        for step in 1, 2:
            steering.end_step(step, float(step), float)
        steering._publisher.bindings.update_objects()  # Showing the step would.
        return host[0, 0]

    assert replay(solver, Command("water#0", "fill", {}, format=FORMAT), write("add", "bed", 2.0, LEFT)) == [3]


def test_a_reaction_may_edit_a_field_and_then_drop_its_spare_rows():
    def solver(steering, rank):
        def shrink():
            model.water.edit("bed")[...] += 1
            model.bed = model.bed[:2].copy()

        model = Swapping(steering)
        model.bed = np.zeros((3, 4, 4))
        steering.react("regrid", shrink)
        three_steps(steering)
        return model.from_the_left()

    regrid = Command("water#0", "regrid", {}, checked=True, queued=True, effects=("regrid",), format=FORMAT)
    assert replay(solver, regrid, write("add", "bed", 5.0, LEFT)) == [[6, 1]]
