"""The budget against a model of a run, in which steering's true cost is known and no clock shows it."""

from __future__ import annotations

from dataclasses import dataclass
from itertools import pairwise
from random import Random

import pytest

from livesteer.agent.meter import _RESTS_FROM
from livesteer.model.audit import Baseline
from livesteer.model.budget import Budget, Period, Priced

STEP_S, BUDGET = 0.1, 0.05
AIM = 0.6 * BUDGET


@dataclass
class Run:
    """Demands are shares of a step, and prices are the true ones. Every fourth step regrids, and some write files."""

    queries: float = 0.0
    query_price: float = 1.0
    bulk: float = 0.0
    bulk_price: float = 1.0
    commands: int = 0
    frame_s: float = 2e-4
    guess: float = 1.0
    refusing: bool = False
    file_odds: float = 0.002
    stall_s: float = 0.0  # if given, queries cost as much on average, but in stalls of this length
    seed: int = 0

    def __post_init__(self) -> None:
        self.budget, self._random = Budget(BUDGET), Random(self.seed)
        self._unsettled = [Period(STEP_S, 1, 0, False, 1, 0, 0, 0, 0, 0)]  # the set-up
        self._step, self._mood = 0, 1.0

    def steps(self, count: int) -> dict[str, float]:
        """The share that was added, and what was done."""
        done = dict.fromkeys(["bare_s", "added_s", "queries_s", "bulk_s", "commands", "frames", "rests"], 0.0)
        for _ in range(count):
            for name, amount in self._one_step().items():
                done[name] += amount
        return done | {"added": done["added_s"] / done["bare_s"]}

    def _one_step(self) -> dict[str, float]:
        budget, random = self.budget, self._random
        self._step += 1
        self._mood += (1 - self._mood) / 50 + random.gauss(0, 0.01)
        regrids = self._step % 4 == 0
        bare_s = STEP_S * self._mood * (1 + 0.5 * regrids + random.expovariate(20))
        bare_s += 2 * (random.random() < self.file_odds)
        if len(self._unsettled) == 2:
            budget.settle(self._unsettled.pop(0), 0.0)
        budget.age_s = STEP_S
        budget.next_period()
        commands = min(self.commands, budget.commands_affordable())
        budget.count_commands(commands)
        frames = budget.frame_due(news=False)
        queries_s, bulk_s = self._allowed(budget.queries, self.queries), self._allowed(budget.bulk, self.bulk)
        timed_s = (1e-4, commands * 5e-5, frames * self.frame_s)
        demand = 1 + self.refusing
        cost_s = queries_s * self.query_price
        if self.stall_s:
            cost_s = self.stall_s * int(cost_s / self.stall_s + random.random())
        added_s = sum(timed_s) + cost_s + bulk_s * self.bulk_price
        self._unsettled.append(Period(bare_s + added_s, 1, regrids, demand, self.guess, *timed_s, bulk_s, queries_s))
        rests = budget.queries.price.resting
        done = (bare_s, added_s, queries_s, bulk_s, commands, frames, rests)
        return dict(zip(["bare_s", "added_s", "queries_s", "bulk_s", "commands", "frames", "rests"], done, strict=True))

    def _allowed(self, account: Priced, demand: float) -> float:
        """As an agent reckons it: the credit at the last settlement, what has come in since, and its own spending."""
        spent_s = self._unsettled[0].queries_s if account is self.budget.queries else self._unsettled[0].bulk_s
        credit_s = (account.credit_s + 2 * account.income * STEP_S) / account.price.value - spent_s
        return 0.0 if account.price.resting else min(demand * STEP_S, max(credit_s, 0.0))


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("price", [0.25, 1, 4, 20])
@pytest.mark.parametrize("kind", ["queries", "bulk"])
def test_a_flood_is_held_to_the_budget_whatever_it_really_costs(kind, price, seed):
    run = Run(
        seed=seed, **({"queries": 1, "query_price": price} if kind == "queries" else {"bulk": 1, "bulk_price": price})
    )
    run.steps(400)
    assert 0.7 * AIM < run.steps(2000)["added"] < 1.25 * AIM
    assert run.budget.overhead == pytest.approx(AIM, rel=0.25)


def test_light_work_is_never_held_or_made_to_rest():
    done = Run(queries=0.01).steps(1000)
    assert done["queries_s"] == pytest.approx(0.01 * STEP_S * 1000)
    assert (done["rests"], done["frames"]) == (0, 1000)


def test_queries_that_hide_in_the_ranks_slack_are_let_through_once_that_is_shown():
    run = Run(queries=0.06, query_price=0.1)
    assert run.steps(30)["queries_s"] < 0.9 * 0.06 * STEP_S * 30
    run.steps(900)
    done = run.steps(1000)
    assert done["queries_s"] > 0.98 * 0.06 * STEP_S * 1000
    assert done["rests"] < 20


def test_a_first_guess_that_is_too_low_is_found_out_though_nothing_is_being_rationed():
    run = Run(queries=0.1, query_price=1.0, guess=0.2)
    early = run.steps(10)
    assert early["rests"] and early["queries_s"] == pytest.approx(0.1 * STEP_S * (10 - early["rests"]))
    run.steps(200)
    assert run.steps(1000)["added"] < BUDGET


@pytest.mark.parametrize("seed", range(3))
def test_a_flood_that_a_link_holds_back_before_the_budget_does_is_priced_too(seed):
    """At the first guess it seems to take 1.5% of a step, and it takes 9."""
    run = Run(queries=0.015, query_price=6, refusing=True, seed=seed)
    run.steps(400)
    assert run.steps(2000)["added"] < BUDGET


@pytest.mark.parametrize("seed", range(3))
def test_a_cost_that_comes_in_rare_stalls_is_not_cut_off_as_an_outlier(seed):
    run = Run(queries=0.5, query_price=0.5, guess=0.5, stall_s=0.8 * STEP_S, seed=seed)
    run.steps(1200)
    assert run.steps(2000)["added"] < BUDGET


def test_a_pause_counts_for_little_and_a_stall_in_full():
    baseline = Baseline()
    baseline.start(STEP_S)
    for _ in range(100):
        baseline.surprise_s(STEP_S, 0.0, 1, 0)
    assert baseline.surprise_s(30 * STEP_S, 0.0, 1, 0) < 0.03 * STEP_S
    assert baseline.surprise_s(1.4 * STEP_S, 0.0, 1, 0) == pytest.approx(0.4 * STEP_S, rel=0.01)


def test_steps_that_have_become_far_longer_are_not_taken_for_pauses_for_good():
    baseline = Baseline()
    baseline.start(STEP_S)
    surprises_s = [baseline.surprise_s(10 * STEP_S, 0.0, 1, 0) for _ in range(100)]
    assert abs(surprises_s[-1]) < 0.001 * STEP_S


def test_noise_and_checkpoints_never_take_a_price_far_below_a_right_guess():
    for seed in range(30):
        run = Run(queries=0.2, query_price=0.5, guess=0.5, file_odds=0.03, seed=seed)
        for _ in range(300):
            run.steps(1)
            assert run.budget.queries.price.value > 0.25, seed


@pytest.mark.parametrize("seed", range(3))
def test_a_low_price_that_has_stopped_being_true_is_found_out_though_nothing_is_being_rationed(seed):
    run = Run(queries=0.1, query_price=0.1, seed=seed)
    run.steps(1500)
    assert run.steps(500)["queries_s"] > 0.98 * 0.1 * STEP_S * 500
    run.query_price = 1.0
    run.steps(1000)
    assert run.steps(500)["added"] < BUDGET


@pytest.mark.parametrize("seed", range(3))
def test_two_first_guesses_that_are_too_low_are_corrected_together(seed):
    run = Run(queries=1, query_price=3, bulk=1, bulk_price=3, seed=seed)
    run.steps(300)
    assert run.steps(500)["added"] < 1.25 * AIM


def test_every_kind_of_work_gets_a_share_when_all_want_everything():
    run = Run(queries=1, query_price=2, bulk=1, bulk_price=3, commands=10_000, frame_s=0.02)
    run.steps(500)
    done = run.steps(3000)
    costs_s = [2 * done["queries_s"], 3 * done["bulk_s"], 5e-5 * done["commands"], 0.02 * done["frames"]]
    assert done["added"] < BUDGET
    assert min(costs_s) > 0.03 * sum(costs_s)


def test_costly_frames_get_what_nothing_else_wants():
    done = Run(frame_s=0.01).steps(1000)
    assert 0.85 * AIM < done["added"] < 1.1 * AIM


def test_from_the_start_no_frame_is_lost_to_the_savings_of_idle_accounts():
    done = Run(queries=0.01, frame_s=0.002).steps(100)
    assert (done["frames"], done["rests"]) == (100, 0)
    assert done["queries_s"] == pytest.approx(0.01 * STEP_S * 100)


def frame_gaps_s(step_s: float, upkeep: float, frame_s: float, queries: float, seed: int) -> list[float]:
    """With steps shorter than a period. Commands call for more frames, and queries take up to their share of time."""
    budget, random, kept_at, unsettled = Budget(BUDGET), Random(seed), [], []
    for _ in range(2000):
        if len(unsettled) == 2:
            budget.settle(unsettled.pop(0), 0.0)
        budget.next_period()
        steps = frames = 0
        while budget.age_s < budget.length_s:
            if budget.frame_due(news=random.random() < 4 * step_s):
                kept_at.append(budget.now_s)
                frames += 1
            budget.age_s, steps = budget.age_s + step_s * random.uniform(0.95, 1.05), steps + 1
        age_s, account = budget.age_s, budget.queries
        queries_s = min(queries * age_s, max(account.credit_s, 0.0) / account.price.value) * (not account.price.resting)
        unsettled.append(Period(age_s, steps, 0, True, 1, upkeep * age_s, 0, frames * frame_s, 0, queries_s))
    return [after - before for before, after in pairwise(kept_at[100:])]


@pytest.mark.parametrize("seed", range(3))
def test_frames_that_are_short_of_credit_come_evenly_enough_to_stay_fresh(seed):
    """The income buys one in about 87 ms."""
    gaps_s = frame_gaps_s(0.005, upkeep=0.025, frame_s=1.3e-3, queries=0, seed=seed)
    assert sum(gaps_s) / len(gaps_s) > 0.07 and max(gaps_s) < 0.1


def test_frames_make_room_for_queries_that_are_short_of_credit_and_stay_fresh():
    calm, flood = (frame_gaps_s(0.025, upkeep=0.01, frame_s=4e-4, queries=share, seed=0) for share in (0.001, 1))
    assert len(calm) / sum(calm) > 1.4 * len(flood) / sum(flood)
    assert max(flood) - 0.025 < 0.07


def test_periods_are_at_their_longest_before_agents_have_queries_held():
    run, lengths_s = Run(), []
    run.steps(50)
    for left in (1.0, 0.9, _RESTS_FROM, 0.0):
        run.budget.queries.credit_s = left * run.budget.queries.full_s
        run.budget.next_period()
        lengths_s.append(run.budget.length_s)
    assert lengths_s == pytest.approx([0.04, 0.04, 0.065, 0.065])
