"""What each single fault cost: the longest that any request waited, and the length of steps meanwhile.

The load is an open loop, so the longest wait is the time for which service was away. It counts from when a request
was due or, where nothing else could do the victim's job, from the healing. A request that fails, or is answered in
part or from a stale step, waits for ever.
"""

from __future__ import annotations

import math
from collections.abc import Iterator

import numpy as np
from msgspec import Struct

from bench.waits import Steps, spread
from faults.record import Fault, Trial

AFTER_S = 0.5  # healing can disturb service too


class Cost(Struct):
    what: str
    from_healing: bool
    query_s: float
    ack_s: float
    applied_s: float
    step_ratio: float  # the mean step during the fault, over that in the half second before it
    step_max_ms: float


def _longest(fault: Fault, requests: list[tuple[float, float, bool]]) -> float:
    """`requests` are (due, done, served)."""
    since = fault.begun if fault.spare else fault.healed
    waits = [
        done - max(due, since) if served else math.inf
        for due, done, served in requests
        if done > since and due < fault.healed + AFTER_S and (served or fault.spare or due > since + AFTER_S / 2)
    ]
    return max(waits, default=0.0)


def _queries(trial: Trial, steps: Steps) -> list[tuple[float, float, bool]]:
    """Gathers, subscriptions and large arrays are checked, but are no part of the standard load, and are not timed.

    Nor are requests by HTTP and WebSocket, since it is the harness that moves them to another gateway.
    """
    reads = [it for it in trial.reads if it.question.kind != "gather" and not (it.watched or it.gathered)]
    reads = [it for it in reads if it.front == "native" and it.status != "bad_request"]
    return [(it.due, it.done, it.status == "ok" and not steps.stale(it.step, it.sent)) for it in reads]


def count_stale(trial: Trial, steps: Steps) -> int:
    """Of one attempt only, since a resumed run repeats its steps."""
    reads = [it for it in trial.reads if it.status == "ok" and not (it.watched or it.gathered or trial.attempts[1:])]
    return sum(steps.stale(it.step, it.sent) for it in reads)


def spans(trial: Trial, steps: Steps) -> dict[str, list[float]]:
    """The spread of the waits of the queries that were due in each span."""
    queries, figures = _queries(trial, steps), {}
    for what, begin, end in trial.spans:
        waits = [done - due if served else math.inf for due, done, served in queries if begin <= due < end]
        figures |= {f"{what}, {end - begin:.0f} s: query {name}": [value] for name, value in spread(waits).items()}
    return figures


def costs(trial: Trial, steps: Steps, gateways: int) -> Iterator[Cost]:
    queries = _queries(trial, steps)
    sent = [it for it in trial.sent if it.order.kind != "scatter" and it.front == "native"]
    acks = [(it.due, it.acked, True) for it in sent if it.acked]
    applied = [(it.due, it.confirmed, True) for it in sent if it.confirmed]
    lengths, ends = np.diff(steps.time), steps.time[1:]
    for fault in (fault for fault in trial.faults if fault.alone):
        before = lengths[(ends > fault.begun - AFTER_S) & (ends <= fault.begun)]
        during = lengths[(ends > fault.begun) & (ends - lengths < fault.healed)]
        role = "lone gateway" if gateways == 1 and fault.role == "gateway" else fault.role
        waits = (_longest(fault, requests) for requests in (queries, acks, applied))
        ratio = float(during.mean() / before.mean()) if len(before) else math.nan
        yield Cost(f"{role}: {fault.kind}", not fault.spare, *waits, ratio, float(during.max() * 1e3))


def commands_met(trial: Trial) -> dict[str, int]:
    """How many commands were on their way when some fault began, by stage."""
    begun = np.sort([fault.begun for fault in trial.faults])

    def met(start: float | None, end: float | None) -> bool:
        return bool(start and end and np.searchsorted(begun, start) < np.searchsorted(begun, end))

    return {
        "commands between send and ack at a fault": sum(met(it.due, it.acked) for it in trial.sent),
        "commands between ack and outcome at a fault": sum(met(it.acked, it.confirmed) for it in trial.sent),
        "commands in doubt, then logged": sum(it.doubted and it.acked is not None for it in trial.sent),
        "commands in doubt, then refused or withdrawn": sum(it.doubted and it.acked is None for it in trial.sent),
    }
