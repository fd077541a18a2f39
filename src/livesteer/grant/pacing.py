"""What a gateway may spend of the ranks' grant, and when it sends its batches.

Each batch wakes nodes, and a wake costs more than most answers. So batches are spaced out where agents share the
ranks' cores, and further as the savings run down: an overload first makes replies slower, and only then fewer.
"""

from __future__ import annotations

import math
from collections.abc import Sequence

from livesteer.grant.constants import BORROWERS, COSTLY_SHARE, SAVING_SHARE
from livesteer.grant.grant import Funds, left_after_upkeep
from livesteer.grant.prices import Prices
from livesteer.grant.reserve import Reserve
from livesteer.model.view import Plan

_SAVED_TURNS = 3
_BILLED_AFTER = 2  # reports: the next may have been on its way already
_SCALE_FIRST, _SCALE_MIN, _KEPT = 0.1, 0.03, 0.75
_GAP_S_PER_NODE, _GAP_S_LARGE, _GAP_S_MIN, _GAP_S_MAX = 2e-5, 0.01, 0.001, 0.125
_FRAME_BATCHES, _BOUNDARY_BATCHES, _SHARED_GAP_S = 7, 4, 0.012  # in a step, and the least gap, where agents are dear
_DEAR_PRICE, _GAP_SHARE_MIN = 0.5, 0.25  # at lower prices the gaps shrink in proportion
_BOUNDARY_GAP_S_MAX, _SHORT_GAP_S = 0.125, 0.08  # the second is added when no savings are left
_BOUNDARY_BATCHES_MAX = 256  # in a step, well within what a node's board holds
_EARLY = 0.55  # of the shortest recent step: no boundary is expected so soon after the last, so nothing is sent


class Spending:
    """Amounts are seconds of step time. Between reports the savings are taken to grow with the income.

    Queries' estimates add up to more than the ranks are charged, since different queries keep different cores busy,
    and to less if other gateways spend too. `_scale` is the charge for each second that this gateway estimates.
    """

    def __init__(self, gateways: int, nodes: int = 1) -> None:
        self.in_flight_s = 0.0
        self._ample_s = math.inf
        self._landed_s = 0.0  # since the last report, which can't have counted it
        self._gateways, self._scale = gateways, gateways * max(1 / nodes, _SCALE_FIRST)
        self._funds, self._heard_at = Funds(), 0.0
        self._charged_s = self._estimated_s = self._income = 0.0
        self._times, self._sizes = Prices(), Prices()
        self._unbilled = 0  # reports to come, until one has counted the last costly query
        self._debtors: set[object] = set()  # the users whose queries the loan may be for
        self._loans = 0  # and how many queries
        self._rises = 0  # reports in which it has grown, for whatever reason and through whichever gateway
        self._suspects = 0  # runs of slow views that may have made it grow
        self._saving_since = math.inf
        self.reserve, self._bursting = Reserve(), False
        self._stalled, self._watched_at = False, 0.0
        self._stalled_s = self._repaid_s = 0.0  # earned in a stall since the last report, for the balance and the loan

    def hear(self, funds: Funds, now: float, shares: Sequence[float] = ()) -> None:
        if funds.ballot != self._funds.ballot:
            self._income = left_after_upkeep(funds.income, shares)
            charged_s = max(funds.spent_s - self._funds.spent_s, 0.0)
            self.reserve.hear(charged_s, self._income, funds.full_s / 2)
            # A charge and its answers may come a period apart, so both are summed over several.
            # A little work is mostly fixed costs, which matter only if they leave the savings short. Then it adds up.
            short = 2 * funds.queries_s < funds.full_s
            kept = 1.0 if short and self._estimated_s * self._gateways < 2 * funds.full_s else _KEPT
            self._charged_s = kept * self._charged_s + charged_s
            self._estimated_s = kept * self._estimated_s + self._landed_s
            if self._charged_s and self._estimated_s * self._gateways > funds.full_s / 2:
                self._scale = min(max(self._charged_s / self._estimated_s, _SCALE_MIN), self._gateways)
            self._rises += funds.lent_s > self._funds.lent_s
            self._funds, self._heard_at, self._unbilled = funds, now, max(self._unbilled - 1, 0)
            self._landed_s = self._stalled_s = self._repaid_s = 0.0
            if self._debtors and not self._has_loan():
                self._debtors.clear()
            if not self._owes_much() and not self._is_unbilled():
                self._loans = self._rises = self._suspects = 0
            spare_s = (min(funds.queries_s, funds.full_s) - funds.full_s / 2) / self._scale
            self._ample_s = min(spare_s, COSTLY_SHARE * funds.full_s) if funds.ballot else math.inf

    def saved_s(self, now: float, step_s: float) -> float:
        funds = self._funds
        if not funds.ballot:
            return math.inf
        # A step that is under way has earned, though no ballot has said so yet.
        return min(funds.queries_s + self._income * min(now - self._heard_at, 1.0 + step_s) / 2, funds.full_s)

    def watch(self, stalled: bool, now: float) -> None:
        """No report comes during a step that goes on and on, so the gateway works out what that earns."""
        if stalled and self._stalled:
            funds = self._funds
            earned_s = (now - self._watched_at) * funds.income / 2
            owed_s = funds.full_s - funds.queries_s + self._landed_s * self._scale
            self._stalled_s, self._repaid_s = min(self._stalled_s + earned_s, owed_s), self._repaid_s + earned_s
        self._stalled, self._watched_at = stalled, now

    def shortage(self, saved_s: float) -> float:
        """From 0, while over half of the savings are left, ever faster to 1 when none are."""
        return 0.0 if saved_s == math.inf else min(max(1 - 2 * saved_s / self._funds.full_s, 0.0), 1.0) ** 2

    def take_off(self, cost_s: float) -> float:
        """Returns the part that is not held back meanwhile, since it will be a loan. Small queries then go on."""
        full_s = self._funds.full_s / self._scale
        lent_s = cost_s - COSTLY_SHARE * full_s if self._funds.ballot and cost_s > full_s else 0.0
        self.in_flight_s += cost_s - lent_s
        return lent_s

    def land(self, cost_s: float, spent: bool, lent_s: float = 0.0, timed_s: float = 0.0) -> None:
        """A query is no longer in flight. One that has shared another's answer has spent nothing."""
        self.in_flight_s = left_s if (left_s := self.in_flight_s - cost_s + lent_s) > 1e-12 else 0.0
        self._landed_s += max(cost_s, timed_s * self.is_costly(timed_s)) * spent

    def may_be_lent(self, cost_s: float) -> bool:
        return self._funds.ballot > 0 and cost_s > self._funds.full_s / 2

    def expect_loan(self, user: object, counts: bool = True) -> None:
        """One of this user's queries has been costly, or may have."""
        self._debtors.add(user)
        self._loans, self._unbilled = self._loans + counts, _BILLED_AFTER

    def note_view(self, worst_s: float) -> None:
        """A run of a view in the agents' threads is over, and has cost at most so much."""
        self._suspects += self.may_be_lent(worst_s)

    def holds_views(self) -> bool:
        """Whether no query may have an agent's thread, whatever its price, since too many have proved slow.

        Not every slow view is timed, so the loan's own growth counts too. But each node and round of one view may add
        to that in a report of its own, so it counts for no more views than may have been slow.
        """
        return max(self._loans, min(self._rises - 1, self._suspects)) > BORROWERS and self._owes_much()

    def may_try(self, user: object, untimed_s: float, others_s: float) -> bool:
        """Whether a query whose cost isn't known may go beside others. Both amounts are what they may well cost."""
        may_borrow = user not in self._debtors and len(self._debtors) < BORROWERS
        if self.is_costly(untimed_s) and (self._is_unbilled() or (not may_borrow and self._has_loan())):
            return False
        return not others_s or others_s + untimed_s <= self._funds.full_s or not self._funds.ballot

    def save_up(self, now: float | None) -> None:
        """Put some income by for a costly query, or with None stop that."""
        self._saving_since = math.inf if now is None else min(self._saving_since, now)

    def put_by_s(self, now: float, leaves_half: bool = False) -> float:
        """While it waits for a loan to be repaid, this keeps others from overdrawing and so taking the next."""
        most_s = self._funds.full_s / 2 * (not leaves_half) if self._has_loan() else self._funds.full_s
        return min(max(now - self._saving_since, 0.0) * SAVING_SHARE * self._income, most_s)

    def affords_pressing(self, cost_s: float, saved_s: float, heavy: bool, now: float) -> bool:
        """Callers that press leave the reserve. And they go by bursts, since a batch costs as much as many queries."""
        if not heavy and not self.is_costly(cost_s):  # those leave half of the savings anyway
            self.reserve.note_pressing(now)
            saved_s -= max(self.reserve.held_s(now) - self.put_by_s(now), 0.0)
        burst_s = 0.0 if self._bursting else _SHORT_GAP_S * self._funds.income
        self._bursting = self.affords(cost_s, saved_s - burst_s, heavy)
        return self._bursting

    def _needs_second_loan(self, cost_s: float) -> bool:
        return self.may_be_lent(cost_s) and self._has_loan()

    def is_ample(self, cost_s: float) -> bool:
        """A quick test that is enough for `affords`, whoever asks and whenever. There is then no shortage either."""
        return self.in_flight_s + self._landed_s + cost_s < self._ample_s

    def is_costly(self, cost_s: float) -> bool:
        return self._funds.ballot > 0 and cost_s > COSTLY_SHARE * self._funds.full_s

    def affords(self, cost_s: float, saved_s: float, heavy: bool) -> bool:
        """A query that costs more than can ever be saved goes alone, when the savings are high."""
        if saved_s == math.inf:
            return True
        if self._needs_second_loan(cost_s):
            return False
        full_s, costly = self._funds.full_s, self.is_costly(cost_s)
        left_s = (saved_s + self._stalled_s - (full_s / 2 if heavy or costly else 0.0)) / self._scale - self._landed_s
        alone = self.in_flight_s <= costly * left_s / 10  # a slow view that was taken for a cheap one may be out
        return left_s > 0 and (alone or self.in_flight_s + cost_s <= left_s)

    def retry_s(self, saved_s: float) -> float:
        funds = self._funds
        owed_s = max(funds.full_s / 2 - saved_s, 0.0) + funds.loan_s
        return min(max(owed_s / self._income if funds.ballot else 0.0, 0.1), 30.0)

    def knows(self, kind: object, plan: Plan) -> bool:
        return self._times.price(kind, plan.cost_s) is not None

    def estimate(self, kind: object, plan: Plan) -> tuple[float, float]:
        """The CPU time on the busiest node, and the answer's bytes."""
        cpu_s, size = self._times.price(kind, plan.cost_s), self._sizes.price(kind, plan.reply_bytes)
        return plan.cost_s if cpu_s is None else cpu_s, plan.reply_bytes if size is None else size

    def learn(self, kind: object, plan: Plan, cost_s: float, size: int) -> None:
        self._times.learn(kind, plan.cost_s, cost_s)
        self._sizes.learn(kind, plan.reply_bytes, size)

    def _is_unbilled(self) -> bool:
        return self._unbilled > 0 and not self._stalled

    def _owes_much(self) -> bool:
        """An overload may take one small loan after another."""
        return self.may_be_lent(self._funds.lent_s - self._repaid_s)

    def _has_loan(self) -> bool:
        return self._funds.lent_s > self._repaid_s or self._is_unbilled()


def frame_gap_s(step_s: float, shared: bool, price: float, nodes: int, shortage: float) -> float:
    """The least time between two batches for the agents."""
    gap_s = min(nodes * _GAP_S_PER_NODE, _GAP_S_LARGE)
    if shared:
        gap_s = max(min(max(step_s / _FRAME_BATCHES, _SHARED_GAP_S), _GAP_S_MAX) * _gap_share(price), gap_s)
    gap_s = min(gap_s + shortage * _SHORT_GAP_S, _GAP_S_MAX)
    return gap_s if gap_s >= _GAP_S_MIN else 0.0


def frame_turn(last_turn: float, gap_s: float, now: float) -> float:
    """When a batch that goes now counts as sent. Turns that weren't used lately let a few batches go at once."""
    return min(max(last_turn + gap_s, now - _SAVED_TURNS * gap_s), now)


def boundary_due_at(
    sent_at: float, answered_at: float, step_s: float, shortest_s: float, price: float, shortage: float
) -> float:
    """When the next batch for the ranks may go. Any time before the boundary is as good, so it waits for company."""
    gap_s = _SHARED_GAP_S if step_s < _SHARED_GAP_S else min(step_s / _BOUNDARY_BATCHES, _BOUNDARY_GAP_S_MAX)
    gap_s = max(gap_s * _gap_share(price), step_s / _BOUNDARY_BATCHES_MAX)
    return max(
        sent_at + gap_s + shortage * max(_SHORT_GAP_S, 1.5 * step_s), answered_at + _EARLY * min(shortest_s, step_s)
    )


def _gap_share(price: float) -> float:
    return min(max(price / _DEAR_PRICE, _GAP_SHARE_MIN), 1.0)
