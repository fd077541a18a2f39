"""What is done to a cluster. The seed fixes the faults, their order and their lengths, though not what they meet."""

from __future__ import annotations

import os
import shutil
import subprocess
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from statistics import median
from typing import Any

import numpy as np
import psutil

import livesteer
from bench.waits import Steps
from bench.workload import Question, sample_points
from faults.injuries import ANY_ROLE, DAMAGES, LOSSES, inflicted, keep_old_disks, kinds
from faults.record import Attempt
from faults.stage import CHECKPOINT_STEPS, RECOVERY_S, Stage, Stuck
from livesteer.front import tokens
from livesteer.launch.folder import LaunchError
from livesteer.launch.placement import ranks_of_node

HOLD_S = {"leader": 2.5, "station": 2.0}  # longer than the target, so that healing can't pass for a failover
HOLD_S_USUAL, CALM_S = 1.5, 0.6
HEARD_STEPS = 12
BRIEF = ("kill", "restart", "reset")


def _roles(stage: Stage) -> tuple[str, ...]:
    tree = ("gateway", "station", "agent") if stage.setting.stations else ("gateway", "agent")
    return (*tree, *(("log", "leader") if stage.setting.gateways > 1 else ()))


def _busiest(stage: Stage, role: str) -> str:
    """A failover leaves clients and agents uneven for a while, and losing an idle process would prove nothing."""
    before = stage.network.sent_bytes.copy()
    time.sleep(CALM_S / 2)
    load: Counter[str] = Counter(dict.fromkeys(stage.cluster.names(role), 0))
    for (sender, receiver), count in (stage.network.sent_bytes.copy() - before).items():
        if receiver in load and sender.startswith(("client", "agent")):
            load[receiver] += count
    return load.most_common(1)[0][0]


def _victim(stage: Stage, role: str) -> str:
    draw = stage.random.randrange(1 << 30)
    if role in ("gateway", "station"):
        return _busiest(stage, role)
    time.sleep(CALM_S / 2)
    names = stage.cluster.names("agent" if role == "agent" else "log")
    if role != "agent":
        leader = stage.leader()
        names = [name for name in names if (name == leader) == (role == "leader")] or names
    return names[draw % len(names)]


def singly(stage: Stage, roles: tuple[str, ...] = (), only: tuple[str, ...] = (), rounds: int = 1) -> None:
    """Each kind of fault on each role, one at a time on a healthy cluster. Recovery times come from here."""
    keep_old_disks(stage)
    time.sleep(1.0)
    plan = [(kind, role) for role in roles or _roles(stage) for kind in kinds(role, stage.setting.gateways)]
    plan = [(kind, role) for kind, role in plan if not only or kind in only] * rounds
    stage.random.shuffle(plan)
    for kind, role in plan:
        with inflicted(stage, kind, role, _victim(stage, role), alone=True):
            time.sleep(HOLD_S.get(role, 1.0 if kind in BRIEF else HOLD_S_USUAL))
        stage.wait(stage.ailment)
        time.sleep(CALM_S)


def minutes(stage: Stage, roles: tuple[str, ...], length_s: float = 60.0, kills: int = 3) -> None:
    """A span for each role, in which its busiest process is killed a few times. With no role, one calm span."""
    time.sleep(1.0)
    for role in roles or ("",):
        began = time.time()
        for turn in range(kills if role else 0):
            time.sleep(max(began + (turn + 0.5) * length_s / kills - time.time(), 0.0))
            with inflicted(stage, "down", role, _victim(stage, role), alone=True):
                time.sleep(HOLD_S.get(role, HOLD_S_USUAL))
            stage.wait(stage.ailment)
        time.sleep(max(began + length_s - time.time(), 0.0))
        stage.trial.spans.append((f"{kills} {role} kills" if role else "calm", began, time.time()))


def storm(stage: Stage, faults: int) -> None:
    """Waves of three to seven overlapping faults, with no wait for recovery between them.

    The log is promised to survive the loss of one disk at a time, so another is lost only after a repair.
    """
    keep_old_disks(stage)
    time.sleep(1.0)
    _waves(stage, faults)
    stage.note("whole again after a storm", stage.wait(stage.ailment))


def _waves(stage: Stage, faults: int) -> None:
    random, gateways, whole = stage.random, stage.setting.gateways, True
    faults += len(stage.trial.faults)
    roles = [role for role in _roles(stage) if role != "leader"]
    victims = [(role, name) for role in roles for name in stage.cluster.names(role)]

    def strike(kind: str, role: str, name: str, delay_s: float, length_s: float) -> None:
        time.sleep(delay_s)
        with inflicted(stage, kind, role, name):
            time.sleep(length_s)

    with ThreadPoolExecutor(len(victims)) as threads:
        while len(stage.trial.faults) < faults:
            wave, spare_log = [], random.random() < 0.5  # or commands would hardly ever get through
            whole = whole or gateways == 1 or bool(stage.leader())
            pool = [(role, name) for role, name in victims if not (spare_log and role == "log")]
            for role, name in random.sample(pool, min(random.randint(3, 7), len(pool))):
                kind = random.choice(kinds(role, gateways))
                if kind in LOSSES:
                    kind, whole = kind if whole else "kill", False
                length_s = random.choice((0.05, 0.2, 0.5, 1.0)) * random.uniform(0.8, 1.3)
                wave.append(threads.submit(strike, kind, role, name, random.uniform(0, 0.4), length_s))
            for each in wave:
                each.result()
            time.sleep(random.choice((0.0, 0.2, 0.7)))


def blackout(stage: Stage) -> None:
    """Two members of the log are killed, then all three, then every steering process at once."""
    logs, everything = stage.cluster.names("log"), [it for it in stage.cluster.names() if not it.startswith("rank")]
    for what, names in (("two members", logs[:2]), ("all members", logs), ("all steering", everything)):
        with ExitStack() as stack:
            for name in names:
                stack.enter_context(inflicted(stage, "down", name.rstrip("0123456789"), name))
            time.sleep(0.5)
        if names:
            stage.note(f"whole again after killing {what}", stage.wait(stage.ailment))
            time.sleep(1.0)


def damaged_disks(stage: Stage, damages: tuple[str, ...] = DAMAGES) -> None:
    """The lone gateway's disk is damaged, or a minority of the members' while all are down, as between two jobs."""
    logs = stage.cluster.names("log")
    for how in damages:
        time.sleep(1.0)
        # The first member wins ties, so it is the one that could be copied.
        victims = [*logs[:1], *stage.random.sample(logs[1:], max(len(logs) - 3, 0) // 2)]
        with ExitStack() as stack:
            for name in (name for name in logs if name not in victims):
                stack.enter_context(inflicted(stage, "down", "log", name))
            for name in victims or ["gateway0"]:
                stack.enter_context(inflicted(stage, how, name.rstrip("0123456789"), name))
            time.sleep(0.0 if logs else HOLD_S_USUAL)
        stage.note("whole again after damage", stage.wait(stage.ailment))


def standstill(stage: Stage, steps: int = 200) -> None:
    """Every process of one role freezes, and then all of steering. None thaws before the ranks have made `steps`."""
    roles = [role for role in _roles(stage) if role != "leader"]

    def step() -> int:
        return int(Steps.read(stage.folder / "steps").step[-1])

    for frozen in (*([role] for role in roles), roles):
        with ExitStack() as stack:
            for role in frozen:
                for name in stage.cluster.names(role):
                    stack.enter_context(inflicted(stage, "freeze", role, name))
            goal, stuck = step() + steps, f"the ranks wait while every {' and '.join(frozen)} is frozen"
            stage.wait(lambda goal=goal, stuck=stuck: None if step() >= goal else stuck)
        stage.wait(stage.ailment)
        time.sleep(CALM_S)


def interrupted_repairs(stage: Stage, rounds: int = 4) -> None:
    """All members of the log are killed, and again while the first of them is joining the one that restarted it."""
    names = stage.cluster.names("log")

    def joins() -> int:
        return sum(stage.cluster.output(name).count("joins with an empty disk") for name in names)

    def founded_at(name: str) -> str:
        return max((line for line in stage.cluster.output(name).splitlines() if "furthest disk" in line), default="")

    def kill_all(order: list[str]) -> None:
        with ExitStack() as stack:
            for name in order:
                stack.enter_context(inflicted(stage, "down", "log", name))

    for _ in range(rounds):
        before, deadline = joins(), time.monotonic() + RECOVERY_S
        kill_all(stage.random.sample(names, len(names)))
        while joins() == before and time.monotonic() < deadline:
            time.sleep(0.005)
        # With the founder frozen, the joiner stays as far as it has come.
        founder = max(names, key=founded_at)
        time.sleep(stage.random.uniform(0.02, 0.15))
        with inflicted(stage, "freeze", "log", founder):
            time.sleep(0.3)
            kill_all([founder, *(name for name in names if name != founder)])
        stage.wait(stage.ailment)


def paused_node(stage: Stage, rounds: int = 2) -> None:
    """A node's ranks and agent freeze together, so the step is stuck. The second time, the gateways restart too."""
    for turn, node in enumerate(stage.random.sample(range(stage.setting.nodes), rounds)):
        ranks = list(ranks_of_node(node, stage.trial.attempts[-1].ranks, stage.setting.nodes))
        with ExitStack() as stack:
            for role, index in [*(("rank", rank) for rank in ranks), ("agent", node)]:
                stack.enter_context(inflicted(stage, "freeze", role, f"{role}{index}"))
            named_s = stage.wait(lambda node=node: _unnamed(stage, f"node{node}"))
            stage.note("status names a paused node", named_s)
            for name in stage.cluster.names("gateway") if turn else ():
                stack.enter_context(inflicted(stage, "kill", "gateway", name))
                stage.wait(lambda node=node, name=name: _unnamed(stage, f"node{node}", int(name[-1])))
            argv = [sys.executable, "-m", "livesteer", "status", "--dir", stage.cluster.folder]
            shown = subprocess.run(argv, capture_output=True, text=True, timeout=60).stdout
            lines = [line for line in shown.lower().splitlines() if "held up by" in line and f"node{node}" in line]
            stage.expect(lines, f"`livesteer status` does not say that node{node} holds up the step:\n{shown}")
            for gateway in range(stage.setting.gateways):
                with stage.connect(gateway, timeout=10.0) as run:
                    _look_around(stage, _StuckMesh(stage, run, f"node{node}"), f"node{node}", ranks)
        stage.wait(stage.ailment)
        time.sleep(1.0)


def pauses(stage: Stage, rounds: int = 8) -> None:
    """A node's ranks freeze for a moment or for seconds, with its agent or without, and so meet changes of lane."""
    for turn in range(rounds):
        node, brief = stage.random.randrange(stage.setting.nodes), turn % 4 > 1
        ranks = list(ranks_of_node(node, stage.trial.attempts[-1].ranks, stage.setting.nodes))
        with ExitStack() as stack:
            for role, index in [*(("rank", rank) for rank in ranks), *[("agent", node)] * (turn % 2)]:
                stack.enter_context(inflicted(stage, "freeze", role, f"{role}{index}"))
            if not brief:
                stage.wait(lambda node=node: _unnamed(stage, f"node{node}"))
                with stage.connect(timeout=10.0) as run:
                    reply = run[stage.MESH].max("age", last_kept=True, allow_partial=True)
                gaps = [(gap.node, gap.ranks) for gap in reply.missing]
                right = gaps in ([], [(f"node{node}", ranks)] * (turn % 2))
                stage.expect(right, f"with node{node} paused, the last kept step names {gaps}")
            time.sleep(stage.random.uniform(0.1, 2.0))
        stage.wait(stage.ailment)
        time.sleep(stage.random.uniform(0.3, 2.0))


def lost_nodes(stage: Stage, rounds: int = 5) -> None:
    """One or two agents stay away while their ranks go on, for long enough that most replies are partial."""
    for _ in range(rounds):
        with ExitStack() as stack:
            for name in stage.random.sample(stage.cluster.names("agent"), stage.random.randint(1, 2)):
                kind = stage.random.choice(("down", "freeze", "mute", "deaf"))
                stack.enter_context(inflicted(stage, kind, "agent", name))
            time.sleep(5.0)
        stage.wait(stage.ailment)


def timers(stage: Stage, kinds: tuple[str, ...] = ANY_ROLE * 2, times_gaps: bool = True) -> None:
    """Agents on their ranks' cores are woken by timers, and must hear those again after each fault.

    One that didn't would still look at its ranks now and then, and no reply would be wrong. So replies' ages are timed.
    """
    token = tokens.issue(stage.cluster.folder, "listener", can_steer=False)
    for kind in (*stage.random.sample(kinds, len(kinds)), ""):
        stage.wait(lambda: _lacks_timers(stage))
        stage.note("from a step's end to its reply", age_s := _age_of_replies_s(stage, token))
        heard = age_s < stage.cluster.cluster.silence_s / 4
        stage.expect(heard, f"an agent seems deaf: replies come {age_s:.2f} s after their steps")
        if times_gaps:
            stage.note("from one step seen to the next", gap_s := _gap_between_steps_s(stage))
            step_s = np.diff(Steps.read(stage.folder / "steps").time[-HEARD_STEPS:]).mean()
            served = gap_s < stage.cluster.cluster.silence_s / 3 + 2 * step_s
            stage.expect(served, f"a client of the crowd's own user sees steps of {step_s:.3f} s {gap_s:.2f} s apart")
        if kind:
            with inflicted(stage, kind, "agent", stage.random.choice(stage.cluster.names("agent"))):
                time.sleep(stage.random.choice((0.05, 0.5, HOLD_S_USUAL)))
            stage.wait(stage.ailment)


def _lacks_timers(stage: Stage) -> str | None:
    for name in stage.cluster.names("agent"):
        held = [os.path.realpath(it) for it in Path(f"/proc/{stage.cluster.pid(name)}/fd").glob("*")]
        if not any("timerfd" in it for it in held):
            return f"{name} has been handed no timer"
    return None


def _age_of_replies_s(stage: Stage, token: str) -> float:
    """The median time from a step's end until a reply about it has come. Waits for the budget come before the step."""
    with livesteer.connect(stage.urls, token=token, timeout=RECOVERY_S) as run:
        replies: list[tuple[int, float]] = []
        deadline = time.monotonic() + RECOVERY_S
        while len(replies) < HEARD_STEPS:
            if time.monotonic() > deadline:
                raise Stuck(f"in {RECOVERY_S:.0f} s, a client was shown only {len(replies)} of {HEARD_STEPS} steps")
            time.sleep(stage.cluster.cluster.silence_s / 7)  # so that they fall at all phases of an agent's own looks
            with suppress(livesteer.Overloaded):
                replies.append((run[stage.MESH].max("age").step, time.time()))
    steps = Steps.read(stage.folder / "steps")
    return median(at - float(np.interp(step, steps.step, steps.time)) for step, at in replies)


def _gap_between_steps_s(stage: Stage) -> float:
    """The median time for which one more client of the crowd's user is shown the same step. Refusals don't count."""
    with stage.connect(timeout=RECOVERY_S) as run:
        shown_s: dict[int, float] = defaultdict(float)
        deadline = time.monotonic() + RECOVERY_S
        while len(shown_s) < HEARD_STEPS:
            if (began := time.monotonic()) > deadline:
                raise Stuck(f"in {RECOVERY_S:.0f} s, one of a crowd saw only {len(shown_s)} of {HEARD_STEPS} steps")
            with suppress(livesteer.Overloaded):
                step = run[stage.MESH].max("age").step
                time.sleep(0.01)
                shown_s[step] += time.monotonic() - began
    return median(shown_s.values())


def _unnamed(stage: Stage, node: str, gateway: int | None = None) -> str | None:
    with suppress(livesteer.SteeringError):
        if (named := stage.status(gateway).holding_up) != [node]:
            return f"status says that {named} hold up the step, not {node}"
        return None
    return "status does not answer"


class _StuckMesh:
    """Asks with `last_kept` only after a refusal, which must be for a confirmed command that the step lacks."""

    def __init__(self, stage: Stage, run: Any, node: str) -> None:
        self._stage, self._run, self._node, self._last_kept = stage, run, node, False
        self.took_s = 0.0  # of the last query that was answered

    def ask(self, view: str, **args: Any) -> Any:
        confirmed, began = 0 if self._last_kept else self._confirmed(), time.monotonic()
        try:
            reply = self._run["water"].query(view, field="age", allow_partial=True, last_kept=self._last_kept, **args)
        except livesteer.Unavailable as error:
            if self._last_kept:
                raise
            self._last_kept = True
            reply = self.ask(view, **args)
            named = self._node in str(error) and f"last_kept to see step {reply.step}," in str(error)
            right = named and reply.index < self._confirmed()
            self._stage.expect(right, f"with {self._node} paused and {reply!r} kept, a query was told: {error}")
            return reply
        self.took_s = time.monotonic() - began
        self._stage.expect(reply.index >= confirmed, f"{reply!r} lacks the confirmed command {confirmed}")
        return reply

    def _confirmed(self) -> int:
        return max((it.index for it in self._run.history(limit=10_000) if it.outcome), default=0)


def _look_around(stage: Stage, water: _StuckMesh, node: str, ranks: list[int]) -> None:
    question = Question("window", "age", stage.trial.grid.box([1e-7, 2e-7, 1 - 3e-7, 1 - 5e-7]), (24, 36))
    whole = water.ask("window", region=question.box, shape=question.shape)
    stage.note("query that touches a paused node", water.took_s)
    gaps = [(gap.node, gap.ranks) for gap in whole.missing]
    stage.expect(gaps == [(node, ranks)], f"with {node} paused, a whole window names {gaps}")
    finished = int(Steps.read(stage.folder / "steps").step[-1])
    stage.note("steps from a paused run's answer to its last step", finished - whole.step)
    x, y = np.broadcast_arrays(*sample_points(question))
    if region := whole.missing and whole.missing[0].region:
        inside = (region[0] <= x) & (x <= region[2]) & (region[1] <= y) & (y <= region[3])
        stage.expect(inside[whole.mask].all(), f"the region {region} leaves out samples that {node} holds")
    stage.expect(region, f"the gap of paused {node} names no region")
    for at in stage.random.sample(range(x.size), 40):
        reply = water.ask("probe", at=(x.flat[at], y.flat[at]))
        touches = bool(whole.mask.flat[at])
        stage.note(f"query that {'touches' if touches else 'avoids'} a paused node", water.took_s)
        right = reply.step == whole.step and reply.complete != touches and (touches or reply.value == reply.step)
        stage.expect(right, f"with {node} paused at step {whole.step}, a probe (touches: {touches}) gave {reply!r}")


def _kill_rank(stage: Stage) -> None:
    """A job that is killed under MPICH leaves its shared memory behind, so that is removed too."""
    name = f"rank{stage.random.randrange(stage.trial.attempts[-1].ranks)}"
    mapped = [Path(it.path) for it in psutil.Process(stage.cluster.pid(name)).memory_maps()]
    with inflicted(stage, "kill", "rank", name), suppress(LaunchError):
        stage.cluster.wait_simulation(60.0)
    for path in mapped:
        if path.match("/dev/shm/mpich_*"):
            path.unlink(missing_ok=True)


def resumes(stage: Stage, rounds: int = 4, faults: int = 0) -> None:
    """A rank is killed, and the run resumes on another number of ranks.

    Every other time a command is left behind. In the others, the gateways have not heard the last steps' outcomes.
    Each new attempt starts in a storm of `faults`.
    """
    if faults:
        keep_old_disks(stage)
    for turn in range(rounds):
        time.sleep(stage.random.uniform(1.0, 3.0))
        attempt = stage.trial.attempts[-1]
        with ExitStack() as stack:
            if turn % 2:
                for name in stage.cluster.names("agent"):
                    stack.enter_context(inflicted(stage, "mute", "agent", name))
                time.sleep(0.3)
            _kill_rank(stage)
            time.sleep(0.3)
            stage.end_attempt()
            newest = stage.history()[-1].index
            # The newest command may be in the newest checkpoint; one that is still to apply can't be.
            skip = [] if turn % 2 else [_last_after_checkpoint(stage, newest)]
            stage.resume(stage.random.choice([n for n in (2, 3, 4, 5, 7) if n != attempt.ranks]), skip)
            if faults and skip:  # The take-over has begun another log.
                keep_old_disks(stage)
            time.sleep(stage.random.choice((0.0, 2.0)))
        _waves(stage, faults)
        stage.wait(stage.ailment)


def double_resume(stage: Stage) -> None:
    """Two jobs for one run. The second is refused while the first runs, and takes over while it is frozen.

    The frozen job then wakes, and shares the nodes with the one that took over.
    """
    cluster, ranks = stage.cluster, stage.setting.ranks

    def start_other_job(name: str) -> None:
        own = stage.folder / name
        shutil.copytree(cluster.checkpoints, own)
        files = ["--checkpoint-dir", own, "--step-log", own / "steps", "--pid-file", own / "ranks.json"]
        files += ["--checkpoint-every", 10**9]  # so that it runs on, up to its last
        cluster.start_saltmarsh([*stage.saltmarsh_options(), *map(str, files)], resume=True, name=name)

    start_other_job("duplicate")
    stage.wait(lambda: "a second job runs beside the first" if cluster.simulation_running("duplicate") else None)
    stage.expect("still running" in cluster.output("duplicate"), "a second job was not told why it was refused")

    _kill_rank(stage)
    time.sleep(0.3)
    stage.end_attempt()
    stage.trial.attempts.append(Attempt(ranks))
    start_other_job("superseded")
    stage.wait(stage.ailment)
    time.sleep(2.0)
    frozen = psutil.Process(cluster.pid("superseded")).children(recursive=True)
    for process in frozen:
        process.suspend()
    time.sleep(0.5)
    stage.end_attempt()
    stage.resume(ranks + 1, [])
    stage.wait(stage.ailment)
    for process in frozen:
        process.resume()
    stage.wait(lambda: None if "no longer steered" in cluster.output("superseded") else "the old job has not been told")
    time.sleep(3.0)
    with suppress(LaunchError):
        cluster.end_simulation(name="superseded")
    said = cluster.output("superseded")
    stage.expect("must not replace the other's" in said, f"the old job could save a checkpoint: {said[-500:]}")


def _last_after_checkpoint(stage: Stage, newest: int) -> int:
    """A command that was applied, if any was since the last checkpoint, and otherwise one that is waiting."""
    checkpointed = int(Steps.read(stage.folder / "steps").step[-1] + 1) // CHECKPOINT_STEPS * CHECKPOINT_STEPS
    later = [it.index for it in stage.history() if it.status == "applied" and it.step > checkpointed]
    if later:
        return later[-1]
    stage.wait(lambda: None if stage.history()[-1].index > newest else "no command is logged while the ranks are dead")
    return newest + 1


def resume_on_old_log(stage: Stage) -> None:
    """A rank dies and the lone gateway's disk goes back, though not as far as the checkpoint.

    The agents still hold later commands, so the resume must be refused, even if rank 0 reaches the gateway first.
    """

    def step_in_cycle() -> int:
        return int(Steps.read(stage.folder / "steps").step[-1]) % CHECKPOINT_STEPS

    stage.wait(lambda: None if 2 < step_in_cycle() < CHECKPOINT_STEPS // 4 else "no checkpoint is written")
    keep_old_disks(stage)
    with stage.connect(timeout=RECOVERY_S) as run:
        kept = run.status().logged
        stage.wait(lambda: None if run.status().applied > kept + 1 else "no command applies")
    _kill_rank(stage)
    time.sleep(0.3)
    stage.end_attempt()
    with inflicted(stage, "rollback", "gateway", "gateway0"):
        with inflicted(stage, "cut from tree", "gateway", "gateway0"):
            stage.cluster.kill("gateway0")
            stage.launch(stage.setting.ranks, resume=True)
            time.sleep(3.0)
        try:
            stage.cluster.wait_simulation(20.0)
        except LaunchError as error:
            if stage.cluster.simulation_running():
                raise Stuck("the run resumed on a log that lacks acked commands, which its agents held") from error
    stage.resume(stage.setting.ranks, [])


def ending(stage: Stage, kind: str, role: str, resume: bool = False) -> None:
    """The run ends while every process of one role has a fault."""
    with ExitStack() as stack:
        # So that some commands are acked, and no more.
        stack.enter_context(stage.network.cut(("gateway", stage.setting.below_gateways)))
        time.sleep(0.4)
        for name in stage.cluster.names(role):
            stack.enter_context(inflicted(stage, kind, role, name))
        stage.end_run()
    stage.wait(lambda: _not_ended(stage))
    time.sleep(1.0)
    stage.end_attempt(during_fault=True)
    if resume:
        stage.resume(stage.setting.ranks + 1, [])


def closings(stage: Stage, rounds: int = 4) -> None:
    """Abacus ends with commands that only its last step can apply, and resumes from before `close()` or from after it.

    Every third time its gateways are killed as it ends. Without `last`, it can go on only from after `close()`.
    """
    for turn in range(rounds):
        time.sleep(stage.random.uniform(1.0, 2.0))
        with ExitStack() as stack:
            stack.enter_context(stage.network.cut(("gateway", stage.setting.below_gateways)))
            time.sleep(0.4)
            for name in stage.cluster.names("gateway") if turn % 3 == 2 else ():
                stack.enter_context(inflicted(stage, "kill", "gateway", name))
            stage.end_run()
        stage.wait(lambda: _not_ended(stage))
        stage.end_attempt()
        if turn % 2 == 0 and stage.setting.names_last:
            shutil.copy(stage.folder / "before-closing", stage.folder / "checkpoint")
        stage.resume(stage.random.choice((2, 3, 5)), [])
        stage.wait(stage.ailment)


def _not_ended(stage: Stage) -> str | None:
    """Agents that start after the run has ended find no frames, and so have no state to report."""
    try:
        status = stage.status()
        stage.history()
    except livesteer.SteeringError as error:
        return str(error)
    return f"the ended run is {status.state}" if status.ranks_reachable and status.state != "ended" else None
