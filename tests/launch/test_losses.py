"""When `livesteer tend` takes a host to be lost, and how a replacement is laid out."""

from __future__ import annotations

from functools import partial
from itertools import count, repeat
from random import Random
from types import SimpleNamespace

import pytest

from livesteer.launch.losses import EMPTY_FACTOR, PATIENT_STEPS, ROUND_S, Answer, Losses, to_probe
from livesteer.launch.pulse import Pulse
from livesteer.launch.topology import hosts_by_kind, plan_replacement, slots_on
from livesteer.model.errors import UsageError
from livesteer.wire.api import NodeStatus
from tests.support.launch.losses import laid_out

LOST_S = 5.0


def watch(
    losses: Losses,
    seconds: float,
    state: str,
    troubles: dict[str, Answer],
    unheard: str = "lost",
    step: int = 0,
    pulses=None,
):
    cluster = laid_out()
    nodes = [NodeStatus(it, [], None, unheard if it in troubles else "ok") for it in cluster.nodes]
    status = SimpleNamespace(state=state, step=step, nodes=nodes, stations={"station0": "ok"}) if state else None
    for _ in range(round(seconds / ROUND_S)):
        answers = {it: troubles.get(it, Answer.ACCEPTED) for it in to_probe(cluster, status)}
        losses.take_round(cluster, status, answers, pulse=pulses and next(pulses))
    return cluster, status


@pytest.mark.parametrize(
    ("host", "answer", "seconds", "state", "is_idle", "is_lost"),
    [
        ("g2", Answer.NONE, LOST_S, "running", False, True),
        ("g2", Answer.NONE, LOST_S - ROUND_S, "running", False, False),
        ("g2", Answer.REFUSED, 30.0, "running", False, False),
        ("g2", Answer.REFUSED, EMPTY_FACTOR * LOST_S, "running", False, True),
        ("c2", Answer.NONE, LOST_S, "stalled", False, True),
        ("c2", Answer.NONE, 600.0, "", False, False),  # With no status, the ranks may be stepping.
        ("c2", Answer.NONE, LOST_S, "", True, True),
        ("c2", Answer.NONE, LOST_S, "ended", False, True),  # an earlier attempt's end
        ("c2", Answer.NONE, 600.0, "running", False, False),
        ("c2", Answer.REFUSED, 600.0, "stalled", False, False),  # a dead agent, in a long step
        ("c2", Answer.REFUSED, LOST_S, "dead", True, True),
        ("x0", Answer.NONE, 600.0, "running", False, False),
    ],
)
def test_what_loses_a_host(host, answer, seconds, state, is_idle, is_lost):
    watch(losses := Losses(LOST_S), ROUND_S, "", {})
    assert losses.lost(*watch(losses, seconds, state, {host: answer}), is_idle) == [host] * is_lost
    assert losses.spare(laid_out()) == ("x1" if host == "x0" else "x0")


@pytest.mark.parametrize("troubles", [{"c2": Answer.NONE}, {"g1": Answer.REFUSED}])
def test_neither_a_firewall_nor_a_slow_first_start_loses_a_host(troubles):
    losses = Losses(LOST_S)
    assert losses.lost(*watch(losses, 600.0, "stalled", troubles), is_idle=False) == []


def test_if_no_host_answers_then_tend_may_be_the_one_that_is_cut_off():
    watch(losses := Losses(LOST_S), ROUND_S, "", {})
    silence = dict.fromkeys(to_probe(laid_out(), None), Answer.NONE)
    assert losses.lost(*watch(losses, 50.0, "", silence), is_idle=False) == []
    assert losses.lost(*watch(losses, ROUND_S, "", {"c2": Answer.NONE}), is_idle=False) == []
    seen = watch(losses, (EMPTY_FACTOR + 1) * LOST_S, "", silence)
    assert losses.lost(*seen, is_idle=False) == ["g1", "g2", "g3"] and "c2" in losses.lost(*seen, is_idle=True)


def test_ranks_that_have_closed_get_time_to_save_though_a_node_is_silent():
    watch(losses := Losses(LOST_S), ROUND_S, "", {})
    for seconds, lost in ((EMPTY_FACTOR * LOST_S - ROUND_S, []), (ROUND_S, ["c2"])):
        assert losses.lost(*watch(losses, seconds, "ended", {"c2": Answer.NONE}), False, has_closed=True) == lost


def test_a_node_whose_silence_the_steps_have_outlasted_is_not_lost_in_a_later_long_step():
    watch(losses := Losses(LOST_S), ROUND_S, "", {})
    for step in range(2):
        watch(losses, LOST_S, "running", {"c2": Answer.NONE}, step=step)
    assert losses.lost(*watch(losses, 600.0, "stalled", {"c2": Answer.NONE}, step=1), is_idle=False) == []


def test_a_node_that_the_gateway_hears_is_not_silent_even_in_a_long_step():
    watch(losses := Losses(LOST_S), ROUND_S, "", {})
    assert losses.lost(*watch(losses, 600.0, "stalled", {"c1": Answer.NONE}, "ok"), is_idle=False) == []


@pytest.mark.parametrize(("host", "is_idle"), [("g1", False), ("c1", True), ("c2", True)])
def test_a_spare_whose_roles_never_start_is_lost_too(host, is_idle):
    losses, troubles = Losses(LOST_S), {host: Answer.REFUSED}
    losses.expect_roles(host)
    assert losses.lost(*watch(losses, EMPTY_FACTOR * LOST_S - ROUND_S, "", troubles), is_idle) == []
    assert losses.lost(*watch(losses, ROUND_S, "", troubles), is_idle) == [host]


@pytest.mark.parametrize("was_spare", [False, True])
def test_no_attempt_starts_on_a_node_whose_agent_has_never_been_heard(was_spare):
    losses, troubles = Losses(LOST_S), {"c2": Answer.REFUSED}
    if was_spare:
        losses.expect_roles("c2")
    seconds = LOST_S * (EMPTY_FACTOR if was_spare else 1) - ROUND_S
    assert losses.lost(*watch(losses, seconds, "dead", troubles, "never seen"), True) == []
    assert losses.is_in_doubt("c2")
    cluster, status = watch(losses, ROUND_S, "dead", troubles, "never seen")
    assert losses.lost(cluster, status, True) == ["c2"]
    status.nodes[1].link_s = 0.0  # It has an agent now, though no ranks.
    losses.take_round(cluster, status, dict.fromkeys(to_probe(cluster, status), Answer.ACCEPTED))
    assert not losses.is_in_doubt("c2")


def test_a_spare_whose_process_has_died_is_taken_after_the_others():
    watch(losses := Losses(LOST_S), ROUND_S, "running", {"x0": Answer.REFUSED})
    assert losses.spare(laid_out()) == "x1"


@pytest.mark.parametrize("seed", range(20))
def test_any_series_of_replacements_keeps_the_slots_and_gives_no_address_twice(seed):
    random, cluster, first = Random(seed), laid_out(spares=12), laid_out()
    for spare in cluster.layout.spares:
        hosts = sorted({host for names in hosts_by_kind(cluster).values() for host in names})
        old = random.choice(hosts)
        free = [it for it in hosts if it != old and it not in cluster.layout.hosts["gateway"]]
        new = random.choice([spare, *free])
        assert cluster.adopt(plan_replacement(cluster, old, new, with_node=True))
        assert all(kind == "agent" for kind, _ in slots_on(cluster, old))
        members = [url.removeprefix("https://") for url in cluster.log.endpoints + cluster.log.peers]
        ports = [it for place in cluster.gateways for it in (place.public, place.tree)]
        assert len({*members, *ports, *cluster.all_stations}) == 14 and len(set(cluster.nodes)) == 3
        for was, now in zip(first.gateways, cluster.gateways, strict=True):
            assert cluster.layout.moved.get(was.public, was.public) == now.public


@pytest.mark.parametrize(
    ("old", "new", "why"), [("g9", "x0", "no role"), ("g1", "g1", "itself"), ("g1", "g2", "member")]
)
def test_a_senseless_replacement_is_refused(old, new, why):
    with pytest.raises(UsageError, match=why):
        plan_replacement(laid_out(), old, new, with_node=True)


def test_a_node_that_was_cut_off_and_is_then_lost_is_given_up():
    watch(losses := Losses(LOST_S), ROUND_S, "", {})
    for step in range(3):
        watch(losses, LOST_S, "running", {"c2": Answer.NONE}, step=step)
    assert losses.lost(*watch(losses, 3600.0, "stalled", {"c2": Answer.NONE}, step=2), is_idle=False) == ["c2"]


@pytest.mark.parametrize("step_s", [ROUND_S / 10, 30.0])
@pytest.mark.parametrize("has_spare", [False, True])
def test_unless_haste_gains_something_a_silent_node_gets_far_longer_than_a_step(step_s, has_spare):
    """With a spare, the node was cut off while the steps went on. With none, they stopped as it fell silent."""
    watch(losses := Losses(LOST_S), ROUND_S, "", {})
    silence, turn_s = {"c2": Answer.NONE}, max(step_s, ROUND_S)
    for turn in range(40):
        watch(losses, turn_s, "running", silence if has_spare else {}, step=(step := round(turn * turn_s / step_s)))
    limit_s = max(EMPTY_FACTOR * LOST_S, PATIENT_STEPS * step_s)
    for seconds, lost in ((0.95 * limit_s, []), (0.1 * limit_s, ["c2"])):
        assert losses.lost(*watch(losses, seconds, "stalled", silence, step=step), False, has_spare=has_spare) == lost


def test_a_node_that_was_cut_off_is_replaced_before_the_next_start():
    watch(losses := Losses(LOST_S), ROUND_S, "", {})
    for step in range(3):
        watch(losses, LOST_S, "running", {"c2": Answer.NONE}, step=step)
    assert losses.lost(*watch(losses, ROUND_S, "", {"c2": Answer.NONE}), is_idle=True) == ["c2"]


@pytest.mark.parametrize("state", ["unreachable", "waiting", "stalled"])
def test_with_no_spare_only_ranks_that_are_heard_show_that_the_steps_have_stopped(state, monkeypatch):
    monkeypatch.setitem(globals(), "laid_out", partial(laid_out, spares=0))
    watch(losses := Losses(LOST_S), ROUND_S, "", {})
    seen = watch(losses, 3600.0, state, {"c2": Answer.NONE})
    assert losses.lost(*seen, is_idle=False, has_spare=False) == ["c2"] * (state == "stalled")


@pytest.mark.parametrize("state", ["unreachable", "waiting"])
def test_a_run_that_is_heard_only_through_the_folder_is_not_ended_while_it_steps(state):
    watch(losses := Losses(LOST_S), ROUND_S, "", {})
    silence, beats = dict.fromkeys(laid_out().nodes, Answer.NONE), (it // 2 for it in count())
    stepping, in_a_long_step = (Pulse(it, it) for it in beats), (Pulse(it, 0) for it in beats)
    for seconds, pulses in ((600.0, stepping), ((EMPTY_FACTOR - 1) * LOST_S, in_a_long_step)):
        for _ in range(round(seconds / ROUND_S)):
            assert losses.lost(*watch(losses, ROUND_S, state, silence, pulses=pulses), is_idle=False) == []
    assert "c1" in losses.lost(*watch(losses, 2 * LOST_S, state, silence), is_idle=False)


@pytest.mark.parametrize("state", ["unreachable", "stalled"])
def test_a_pulse_delays_no_restart_if_it_has_stopped_or_other_ranks_are_heard_to_stand_still(state):
    pulses = repeat(Pulse(7, 7)) if state == "unreachable" else (Pulse(it, 7) for it in count())
    watch(losses := Losses(LOST_S), ROUND_S, "", {}, pulses=iter([Pulse(6, 6)]))
    assert losses.lost(*watch(losses, LOST_S, state, {"c1": Answer.NONE}, pulses=pulses), is_idle=False) == ["c1"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 810: lost nodes and cut ones give the same rounds")
@pytest.mark.parametrize(("spares", "are_lost"), [(0, True), (2, False)])
def test_nodes_that_reach_neither_network_nor_folder_are_given_up_only_if_they_are_lost(spares, are_lost, monkeypatch):
    monkeypatch.setitem(globals(), "laid_out", partial(laid_out, spares=spares))
    watch(losses := Losses(LOST_S), ROUND_S, "", {})
    seen = watch(losses, 3600.0, "unreachable", dict.fromkeys(laid_out().nodes, Answer.NONE))
    assert bool(losses.lost(*seen, is_idle=False, has_spare=bool(spares))) == are_lost
