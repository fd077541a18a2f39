"""What a gateway expects of a command that it has never timed."""

import pytest

import livesteer
from livesteer.gateway.command_kinds import guess
from livesteer.model.entries import Command


def guess_s(side: int, region: list[float] | None) -> float:
    """On `side` by `side` ranks, each with a million cells."""
    with livesteer.attach(None) as steering:
        fields = {"rain": livesteer.Field("mm")}
        spec = steering.mesh("land", domain=(0, 0, 1, 1), cells=(1000 * side,) * 2, fields=fields).spec
        steering.delete("land")
    command = Command(spec.key, "add", {"field": "rain", "value": 1.0, "region": region}, builtin=True)
    return guess(command, {"land": spec}, side * side).cost_s


@pytest.mark.parametrize("region", [None, [0.1, 0.1, 0.2, 0.2]])
def test_a_write_that_covers_whole_ranks_weighs_no_more_in_a_larger_run(region):
    assert guess_s(64, region) == pytest.approx(guess_s(1, None))


def test_a_write_within_one_rank_weighs_by_its_own_cells():
    assert guess_s(64, [0, 0, 0.005, 0.005]) == pytest.approx(guess_s(1, [0, 0, 0.32, 0.32]))
