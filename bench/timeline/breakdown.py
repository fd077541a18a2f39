"""The table of where the time goes, from all machines' rows and the load's record."""

from __future__ import annotations

from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np

from bench.record import Asked
from bench.timeline.marks import PHASES
from bench.waits import Steps

RELEASE = PHASES.index("reduction")
SOLVER, STEERING = [0, 1, 2, RELEASE], [PHASES.index("before"), PHASES.index("after")]
LAST_NAMED = 3
CPU_LINE = (
    "steering's CPU time on the median machine: {percent:g}% "
    "(ms of a core a step: end_step {end_step_ms:g}, agent {agent_ms:g}, solver {solver_ms:g})"
)


def of_steps(rows: np.ndarray, hosts: Sequence[str]) -> dict[str, Any]:
    """`rows` has a line for each machine, rank 0's first. Figures are means over steps, in ms, unless named otherwise.

    A step runs from one release of the ranks by the reduction to the next, so the `after` of a boundary opens it.
    A steered step is one between two steered boundaries, and a bare step has neither.
    """
    released = rows["first_released"]
    # No machine is released before rank 0's, and each is now and then released at once. That sets its clock.
    ahead_s = (released - released[0]).min(axis=1)[:, None, None]
    at = np.concatenate([rows["at"][:, :-1, -1:], rows["at"][:, 1:, :-1]], axis=2) - ahead_s - released[0, :-1, None]
    length_s, steered, rows = np.diff(released[0]), rows["steered"][0], rows[:, 1:]
    return {
        kind: _of_kind(rows[:, chosen], at[:, chosen], length_s[chosen], hosts)
        for kind, chosen in (("bare", ~steered[1:] & ~steered[:-1]), ("steered", steered[1:] & steered[:-1]))
    }


def _of_kind(rows: np.ndarray, at: np.ndarray, length_s: np.ndarray, hosts: Sequence[str]) -> dict[str, Any]:
    arrived = at[:, :, RELEASE]  # shifted by one, since `after` comes first
    last = arrived.argmax(axis=0)
    use = _use(rows, length_s)
    often = np.bincount(last, minlength=len(hosts))
    return {
        "steps": len(length_s),
        "step_ms": _ms(length_s.mean()),
        "stencil_ms": _ms((rows["cpu_s"][:, :, PHASES.index("stencil")] / rows["cores"]).mean()),
        "cpu": _cpu(dict(use)),
        "finished_ms": {
            name: _ms(np.percentile(at[:, :, place], [50, 90, 100], axis=0).mean(axis=1))
            for place, name in enumerate((PHASES[-1], *PHASES[:-1]))
        },
        "use": {
            "first 90%": {name: _ms(it[arrived <= np.percentile(arrived, 90, axis=0)].mean()) for name, it in use},
            "last": {name: _ms(it[last, np.arange(len(last))].mean()) for name, it in use},
            "most": {name: _ms(it.mean(axis=1).max()) for name, it in use},
        },
        "last": {hosts[it]: round(100 * often[it] / len(last)) for it in np.argsort(-often)[:LAST_NAMED] if often[it]},
    }


def _cpu(use: dict[str, np.ndarray]) -> dict[str, float]:
    """Medians over the machines. Steering's CPU time is the ranks' in `end_step` and the agent's, over the solver's."""
    solver_s, ranks_s, agent_s = (use[name].mean(axis=1) for name in ("solver", "end_step", "agent"))
    parts = {"solver_ms": solver_s, "end_step_ms": ranks_s, "agent_ms": agent_s}
    share = np.median((ranks_s + agent_s) / solver_s)
    return {name: round(1e3 * np.median(it), 2) for name, it in parts.items()} | {"percent": round(100 * share, 2)}


def _use(rows: np.ndarray, length_s: np.ndarray) -> list[tuple[str, np.ndarray]]:
    """What each machine's mean core did in each step, in seconds, and what the machine sent and got, in thousands."""
    spent = {
        "solver": rows["cpu_s"][:, :, SOLVER].sum(axis=2),
        "end_step": rows["cpu_s"][:, :, STEERING].sum(axis=2),
        **{name: rows[f"{name}_s"] for name in ("agent", "stolen", "disk", "idle")},
    }
    use = {name: it / rows["cores"] for name, it in spent.items()}
    use["network and other"] = length_s - sum(use.values())
    sizes = {f"kB {way}": rows[f"bytes_{way}"] / 1e6 for way in ("in", "out")}
    return [*(use | sizes).items(), ("packets", (rows["packets_in"] + rows["packets_out"]) / 1e3)]


def of_queries(asked: Sequence[Asked], steps: Steps) -> dict[str, Any]:
    """The mean parts of the wait, in ms, for the middle tenth of the answered queries and for their slowest 1%."""
    answered = [it for it in asked if it.status == "ok"]
    if not answered:
        return {}
    due, done, step = np.array([(it.due, it.done, it.step) for it in answered]).T
    following, answering = (
        steps.time[it.clip(max=len(steps.time) - 1)].clip(due, done)
        for it in (steps.time.searchsorted(due), steps.step.searchsorted(step))
    )
    following = np.minimum(following, answering)
    parts = {"next boundary": following - due, "later boundaries": answering - following, "return": done - answering}
    order, count = np.argsort(done - due), len(answered)
    groups = {"typical": order[count * 45 // 100 : count * 55 // 100 + 1], "slowest 1%": order[count * 99 // 100 :]}
    return {group: {name: _ms(it[some].mean()) for name, it in parts.items()} for group, some in groups.items()}


def lines(row: dict[str, Any]) -> Iterator[str]:
    def listed(figures: dict[str, Any]) -> str:
        return ", ".join(
            f"{name} {'/'.join(f'{it:g}' for it in np.atleast_1d(some))}" for name, some in figures.items()
        )

    for kind, it in row.get("timeline", {}).items():
        yield f"{it['steps']} {kind} steps of {it['step_ms']:g} ms; the mean core's stencils took {it['stencil_ms']:g}"
        yield f"  {CPU_LINE.format(**it['cpu'])}"
        yield f"  half/90%/all of the machines had finished: {listed(it['finished_ms'])}"
        yield from (f"  {which}: {listed(use)}" for which, use in it["use"].items())
        yield f"  last in % of the steps: {listed(it['last'])}"
    yield from (f"{group} of queries waited for: {listed(it)}" for group, it in row.get("wait_parts", {}).items())


def _ms(seconds: Any) -> Any:
    return np.round(np.asarray(seconds, float) * 1e3, 1).tolist()
