"""A gateway's real queries and scheduler, with a fixed rate and a model of the tree, on virtual time."""

from __future__ import annotations

from collections import defaultdict
from functools import partial
from random import Random
from types import SimpleNamespace
from typing import Any

from livesteer.budget.allowance import Allowance as Rates
from livesteer.gateway.caller import Caller
from livesteer.gateway.memory import Allowance, Memory
from livesteer.gateway.queries import Queries
from livesteer.gateway.run_state import RunState
from livesteer.gateway.tallies import Tallies
from livesteer.model import bits
from livesteer.model.cluster import Cluster, GatewayPlace
from livesteer.model.errors import Overloaded
from livesteer.model.spec import ObjectSpec, ViewSpec
from livesteer.model.view import Plan, View
from livesteer.tree.children import Child
from livesteer.views import batch as batches
from livesteer.wire import api, tree
from tests.simulator.loop import Process, Scheduler

TICK_S, STEP_S, SHARE = 2e-3, 0.04, 0.03
PATH = "tests.overload.model:Costed"
Load = tuple[list[Caller], float, float]  # callers, their rate together, and what a query costs


class Costed(View):
    in_ranks = True

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        return Plan(args, cost_s=args["cost_s"], reply_bytes=64)

    def merge(self, partials: list[Any], args: dict[str, Any]) -> Any:
        return partials[0]


class Model:
    """In the lane "spare" one agent does a second of work a second, for nothing.

    In the lanes "shared" and "boundary" the gateway may admit `rate` seconds of work a second.
    """

    def __init__(self, lane: str = "spare") -> None:
        self.lane = lane
        self.rate = 1.0 if lane == "spare" else SHARE
        self.waits: dict[Caller, list[float]] = defaultdict(list)
        self.refusals: dict[Caller, list[float]] = defaultdict(list)  # how long each took
        self.spent_s = self.trip_s = self.free_at = 0.0
        self.slowness = 1.0  # what queries take for each second that their plans guess
        self.surprises: dict[Caller, float] = {}  # the same, for these callers' alone
        self.unlucky: set[Caller] = set()  # a batch with one of their first tries finds its frame gone
        self.counters: dict[str, int] = defaultdict(int)
        self._scheduler, self._random = Scheduler(), Random(1)
        self._process = Process(self._scheduler, None, "gateway", "gateway")
        link: Any = SimpleNamespace(send=partial(self._process.call_soon, self._take), heard_at=0.0)
        self._child = Child(link, "station", 1)
        self._child.ranks = self._child.ranks_ok = 1
        self._staged: list[tree.Batch] = []
        self._step = 0
        children: Any = SimpleNamespace(attempt=1, current=[self._child], asked=0, skipped=0, members=list, queued_s=0)
        cluster = Cluster("run", "", [GatewayPlace("", "")], ["station"], ["node"])
        with self._process.current():
            self.run_state = run_state = RunState(children, cluster)
            self._tallies = Tallies(children, 0, link.send)
            self.queries = Queries(cluster, run_state, self._tallies, self.counters)
            run_state.attempt = run_state.everyone = run_state.heard = run_state.published = 1
            run_state.specs = {"it": ObjectSpec("it", "mesh", views={"view": ViewSpec(PATH)})}
            run_state.keys, run_state.regular = {"it": "it"}, lane != "boundary"
            run_state.vitals = tree.Vitals(shared=lane != "spare", step_s=STEP_S)
            self._end_step()

    @property
    def now(self) -> float:
        return self._scheduler.now

    def run(self, seconds: float, *loads: Load) -> None:
        """The records start afresh."""
        self.waits.clear()
        self.refusals.clear()
        self.spent_s = 0.0
        for _ in range(round(seconds / TICK_S)):
            for callers, rate, cost_s in loads:
                for _ in range(int(rate * TICK_S + self._random.random())):
                    self.ask(self._random.choice(callers), cost_s)
            self._scheduler.run(TICK_S)

    def ask(self, caller: Caller, cost_s: float, path: str | None = None, follows: bool = False) -> None:
        def respond(response: api.Response) -> None:
            if isinstance(response, api.Failure):
                error = response.error()
                assert isinstance(error, Overloaded) and 0 < error.retry_after <= 30, error
            (self.refusals if isinstance(response, api.Failure) else self.waits)[caller].append(self.now - began)

        began, args = self.now, {"cost_s": cost_s, "nonce": self._random.random()}
        with self._process.current():
            query = api.Query(0, "it", "view", args, step_min=self._step + 1 if follows else -1)
            self.queries.submit(caller, query, respond, path)

    def _take(self, batch: tree.Batch) -> None:
        if batch.serial == tree.BOUNDARY:
            return self._staged.append(batch)
        cost_s, answers = self._answer(batch, None)
        self.free_at = max(self.free_at, self.now) + cost_s
        self._process.call_at(self.free_at + self.trip_s, self._land, answers)

    def _answer(self, batch: tree.Batch, mark: tree.Mark | None) -> tuple[float, tree.Answers]:
        tally = (self._tallies._at_boundary if mark else self._tallies._open)[batch.number]
        costs_s = {
            it.number: it.plan.cost_s * self.surprises.get(flight.caller, self.slowness)
            for flight in tally.flights
            for it in flight.items
        }
        records = [memoryview(batches.record(number, 1, cost_s=cost_s)) for number, cost_s in costs_s.items()]
        cost_s, numbers = sum(costs_s.values()), (batch.number, batch.number)
        self.spent_s += cost_s
        lost = any(it.caller in self.unlucky and not it.tries for it in tally.flights)
        return cost_s, tree.Answers(
            0, 1, batch.serial, numbers, (1, 0) if lost else numbers, bits.pack(1), records, mark
        )

    def _land(self, answers: tree.Answers) -> None:
        self._child.link.heard_at = self.now
        self._tallies.take(self._child, answers)

    def _end_step(self) -> None:
        run_state, self._step = self.run_state, self._step + 1
        if self._step % 3 == 1:
            rates = dict.fromkeys(("budget", "rate", "background_rate"), self.rate)
            run_state.allowance = Rates(self._step // 3 + 1, clock_s=self._step * STEP_S, **rates)
        run_state.mark = run_state.lasting = tree.Mark(self._step, self._step, 0.0, 0)
        run_state.step, run_state.stepped_at = self._step, self.now
        staged, self._staged = self._staged, []
        for _, answers in [self._answer(it, tree.Mark(tree.BOUNDARY, self._step, 0.0, 0)) for it in staged]:
            self._land(answers)
        self.queries.run_state_changed()
        self._process.call_later(STEP_S, self._end_step)


def callers(number: int, user: str = "user") -> list[Caller]:
    return [Caller(user, False, Allowance(Memory())) for _ in range(number)]


def of(records: dict[Caller, list[float]], some: list[Caller]) -> list[float]:
    return [value for caller in some for value in records.get(caller, ())]
