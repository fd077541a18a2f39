"""Views that are made of other views' questions. Those travel as one, so all their answers come from one step."""

from __future__ import annotations

import operator
from functools import reduce
from typing import Any

from livesteer.model.spec import ObjectSpec
from livesteer.model.view import Again, Plan, Result, load_view
from livesteer.views import batch, formats
from livesteer.views.common import PartsView


class Several(PartsView):
    kernel = formats.SEVERAL

    def together(self, args: dict[str, Any], path: str, plans: list[Plan]) -> Plan:
        """The plan that carries out these of the view at `path`."""
        question = b"".join([batch.pack(number, "", path, plan) for number, plan in enumerate(plans)])
        covers = [plan.cover for plan in plans]
        return Plan(
            args | {"path": path, "plans": plans, "question": question},
            None if None in covers else reduce(operator.or_, covers, 0),
            cost_s=sum([plan.cost_s for plan in plans]),
            reply_bytes=sum([plan.reply_bytes for plan in plans]),
        )

    def in_one_round(self, spec: ObjectSpec, plan: Plan, covering: bytes) -> Plan:
        view = load_view(path := plan.args["path"])
        return self.together(plan.args, path, [view.in_one_round(spec, it, covering) for it in plan.args["plans"]])

    def combine(self, spec: ObjectSpec, results: list[dict[str, Any]], args: dict[str, Any]) -> dict[str, Any]:
        """The reply, from each plan's."""
        raise NotImplementedError

    def conclude(self, spec: ObjectSpec, partials: list[Any], args: dict[str, Any], silent: int, whole: bool) -> Result:
        path, plans = args["path"], args["plans"]
        answers = batch.split([memoryview(it)[formats.PART.size :] for it in formats.parts(partials, formats.RECORDS)])
        results = [batch.finish(spec, path, it, answers.get(number), whole, silent) for number, it in enumerate(plans)]
        finished = [it for it in results if not isinstance(it, Again)]
        if len(finished) == len(plans):
            return self.combine(spec, finished, args)
        # Another round may be answered at a later step, so those that have finished are asked again too.
        plans = [it.plan if isinstance(it, Again) else plan for it, plan in zip(results, plans, strict=True)]
        return Again(self.together(args, path, plans))
