"""What a failed command has written is put back, with the built-in commands before it in its group."""

from __future__ import annotations

import numpy as np
import pytest

from livesteer import Field
from tests.races.support import steer
from tests.support.races.agreement import BOX, group
from tests.support.races.failed_groups import BUILTIN, Site, states


@pytest.mark.parametrize("failing", [-1, 0, 3])
def test_the_builtin_commands_before_a_handler_that_raises_are_taken_back(boot, failing):
    world = boot(toy=Site)
    user, before = world.user("ann").ready(), repr(world.job.ranks[2].dike.values)
    ended = group(user, *BUILTIN, ("dike", "heighten", {"failing": failing}))
    assert ended.status == "failed" and "no stone here; those before it were taken back" in ended.error
    assert states(world) == [(5.0, None, 1, 4)] * 4 and repr(world.job.ranks[2].dike.values) == before
    assert user.call(lambda run: run["mud"].max("depth")).value == 1


@pytest.mark.parametrize("first", ["edit", "assign", "all"])
@pytest.mark.parametrize("builtin", [[], BUILTIN])
def test_what_the_handler_has_written_to_fields_and_parameters_is_put_back_too(boot, first, builtin):
    world = boot(toy=Site)
    user, before = world.user("ann").ready(), repr(world.job.ranks[2].dike.values)
    args = {"failing": 0, "first": first}
    ended = group(user, *builtin, ("dike", "heighten", args)) if builtin else steer(user, "dike", "heighten", **args)
    assert (ended.status, ended.changed, ended.undone) == ("failed", (), bool(builtin)) and "put back" in ended.error
    assert states(world) == [(5.0, None, 1, 4)] * 4 and repr(world.job.ranks[2].dike.values) == before
    assert user.call(lambda run: run["mud"].max("depth")).value == 1
    assert not world.replay(world.job.step, ranks=2).refusal


def test_after_new_rows_on_one_rank_fields_stay_on_all_and_parameters_do_not(boot):
    world = boot(toy=Site)
    ended = steer(world.user("ann").ready(), "dike", "heighten", failing=0, first="all, and rows")
    assert ended.changed == ("dust.mass", "mud.depth") and "anything written to dust.mass and more stays" in ended.error
    assert states(world) == [(5.0, None, 2, 6)] * 4


@pytest.mark.parametrize("first", ["write", "rows"])
def test_they_stay_on_all_ranks_if_the_handler_has_built_on_them_on_one(boot, first):
    world = boot(toy=Site)
    ended = group(world.user("ann").ready(), *BUILTIN, ("dike", "heighten", {"failing": 0, "first": first}))
    assert ended.status == "failed" and "taken back" not in ended.error
    assert [(it[0] >= 11, it[2]) for it in states(world)] == [(True, 2)] * 3 + [(True, 1)]


def test_they_stay_if_a_reaction_has_run(boot):
    class Reacting(Site):
        def declare(self):
            super().declare()
            self.steering.react("flow", lambda: setattr(self, "flow", self.dike["inflow"]))

    world = boot(toy=Reacting)
    ended = group(world.user("ann").ready(), *BUILTIN, ("dike", "heighten", {"failing": -1}))
    assert ended.status == "failed" and "taken back" not in ended.error
    assert [(it.flow, it.dike["inflow"]) for it in world.job.ranks] == [(11, 11)] * 4


def test_they_stay_if_it_succeeds(boot):
    world = boot(toy=Site)
    assert group(world.user("ann").ready(), *BUILTIN, ("dike", "heighten", {"failing": 9})).status == "applied"
    assert [(it[0], it[3]) for it in states(world)] == [(11, 6), (11, 18), (11, 18), (11, 6)]


@pytest.mark.parametrize("after", [0, 1])
def test_a_long_error_leaves_room_to_say_what_became_of_the_group(boot, after):
    failing = ("dike", "heighten", {"failing": 0, "why": "på grund af " * 60})
    error = group(boot(toy=Site).user("ann").ready(), *BUILTIN, failing, *BUILTIN[:after]).error
    assert "ValueError: på grund af" in error and error.endswith("; those before it were taken back")
    assert ("the commands after command 6 did not run" in error) == bool(after)


class Guarded(Site):
    def declare(self):
        super().declare()
        silt = self.steering.points("silt", domain=BOX, fields={"mass": Field("kg", writable=True)})
        silt.set_rows([self.rank], [(self.rank, 0.5)])
        self.silt = np.ones(1)
        silt["mass"] = lambda: self.silt
        if self.rank == 2:
            silt.on_edit = lambda field, rows: 1 / 0


@pytest.mark.parametrize("rest", [[], [("dike", "set", {"inflow": 13})], [("dike", "heighten", {"failing": 9})]])
def test_a_builtin_write_that_fails_on_one_rank_is_taken_back_with_those_before_it(boot, rest):
    world = boot(toy=Guarded)
    ended = group(world.user("ann").ready(), *BUILTIN, ("silt", "add", {"field": "mass", "value": 1}), *rest)
    assert ended.status == "failed" and "command 6 of" in ended.error and "taken back" in ended.error
    assert states(world) == [(5.0, None, 1, 4)] * 4 and [it.silt[0] for it in world.job.ranks] == [1] * 4


class Refreshed(Site):
    """Its true state is elsewhere, as on an accelerator, and is fetched at the first `edit`."""

    def declare(self):
        super().declare()
        self.fetched, self.host = set(), {it: np.zeros(1) for it in ("fixed", "moved")}
        silt = self.steering.points(
            "silt", domain=BOX, fields={"fixed": Field("kg", writable=True), "moved": Field("kg", writable=True)}
        )
        silt.set_rows([self.rank], [(self.rank, 0.5)])
        silt["fixed"] = lambda: self.host["fixed"]
        silt["moved"] = lambda: self.host["moved"]
        silt.on_edit = self.fetch

    def fetch(self, field, rows):
        if field not in self.fetched:
            self.fetched.add(field)
            self.host["moved"] = self.host["moved"].copy()
            self.host[field][...] = 40


@pytest.mark.parametrize("field", ["fixed", "moved"])
def test_what_on_edit_has_fetched_is_not_taken_back(boot, field):
    world = boot(toy=Refreshed)
    parts = ("silt", "add", {"field": field, "value": 1}), ("dike", "heighten", {"failing": 0})
    assert "taken back" in group(world.user("ann").ready(), *parts).error
    assert [it.host[field][0] for it in world.job.ranks] == [40] * 4
