"""Clients may write only to a field whose solver has asked for writes."""

import numpy as np
import pytest

from livesteer import BadRequest, Field, UsageError
from livesteer.model.catalogue import query_key
from livesteer.model.entries import Command
from tests.commands.ranks import Ranks


class Pond:
    """Three ranks with one cell each. `fields` has each one's declaration."""

    def __init__(self, fields, setters=()):
        self.cells = [np.zeros((1, 1)) for _ in fields]

        def declare(steering, rank):
            mesh = steering.mesh("pond", domain=(0, 0, 3, 1), cells=(3, 1), fields={"h": fields[rank]})
            mesh.set_layout(level=0, lo=(rank, 0), hi=(rank + 1, 1))
            self.key = query_key(mesh.spec)
            get, put = lambda: self.cells[rank], lambda new: self.cells.__setitem__(rank, new)
            mesh["h"] = (get, put) if rank in setters else get
            mesh.command(lambda target: target.edit("h").fill(7), name="fill")
            return mesh

        self.ranks = Ranks(declare, len(fields))
        self.ranks.compare()

    def values(self):
        return [it.item() for it in self.cells]


@pytest.mark.parametrize("field", ["m", Field(), Field(static=True)])
def test_a_write_is_refused_unless_the_solver_has_asked_for_it(field):
    with pytest.raises(BadRequest, match="writable=True"):
        Pond([field] * 3).ranks.run("set", field="h", value=5)


@pytest.mark.parametrize("field", [Field(writable=True), Field(low=0), Field(high=9), Field(effects=("dt",))])
def test_a_declaration_that_speaks_of_writes_asks_for_them(field):
    pond = Pond([field] * 3)
    assert (pond.ranks.run("set", field="h", value=5).fate, pond.values()) == ("applied", [5, 5, 5])


@pytest.mark.parametrize("setters", [(0, 1, 2), (0,), (1,), (2,)])
def test_so_does_a_setter_on_any_rank(setters):
    pond = Pond(["m"] * 3, setters)
    assert {(it.spec.fields["h"].writable, query_key(it.spec)) for it in pond.ranks.targets} == {(True, pond.key)}
    assert (pond.ranks.run("set", field="h", value=5).fate, pond.values()) == ("applied", [5, 5, 5])


def test_a_setter_does_not_overrule_the_declaration():
    assert not Pond([Field(writable=False, low=0)] * 3, (0, 1, 2)).ranks.spec.fields["h"].writable
    with pytest.raises(UsageError, match=r"fields\.h\.writable"):
        Pond([Field(writable=False), Field(), Field()], (2,))


def test_a_handler_edits_a_field_that_clients_cannot_write():
    pond = Pond(["m"] * 3)
    assert (pond.ranks.run("fill").fate, pond.values()) == ("applied", [7, 7, 7])


def test_a_write_that_an_earlier_release_logged_is_repeated_as_it_ran():
    pond = Pond(["m"] * 3)
    logged = Command("pond#0", "set", {"field": "h", "value": 5.0, "region": [0, 0, 3, 1]}, builtin=True)
    assert (pond.ranks.apply(logged, rules=4).fate, pond.values()) == ("applied", [5, 5, 5])
