"""Check a record: the promises always, and every answer against a replay if there is one."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from bench import oracle, promises
from bench.record import Record

FAULTS_SHOWN = 10


@dataclass
class Verdict:
    answers: int = 0
    checked: int = 0
    commands: int = 0
    weakly: int = 0  # of those checked: maxima that, with no replay, could only be checked for sense
    faults: list[str] = field(default_factory=list)

    def add(self, other: Verdict) -> None:
        self.answers += other.answers
        self.checked += other.checked
        self.commands += other.commands
        self.weakly += other.weakly
        self.faults += other.faults

    def summary(self) -> dict[str, int]:
        counts = {name: getattr(self, name) for name in ("answers", "checked", "weakly", "commands")}
        return counts | {"wrong": len(self.faults)}

    def __str__(self) -> str:
        weakly = f" ({self.weakly} only for sense)" if self.weakly else ""
        counts = f"Checked {self.checked} of {self.answers} answers{weakly}, and {self.commands} commands"
        return "\n".join([f"{counts}: {len(self.faults)} faults.", *self.faults[:FAULTS_SHOWN]])


def check(
    record: Record, options: Any = None, owners: bool = True, steer: Callable[[Any], None] | None = None
) -> Verdict:
    """`options` are Saltmarsh's, for the replay; with None, only what can be foreseen is checked. See oracle.replay."""
    answered, faults = promises.split_by_history(record)
    faults += [*promises.exactly_once(record), *promises.command_order(record), *promises.reply_order(record)]
    foreseen = list(promises.foresee(record, answered)) if record.header.load.solver == "saltmarsh" else []
    wrong = [(asked, symptom) for asked, symptom in foreseen if symptom]
    if options is not None:
        wrong += oracle.replay(options, record.header.grid, answered, owners, steer)
    faults += [f"{promises.describe(asked)}: {symptom}" for asked, symptom in wrong]
    checked = len(foreseen if options is None else answered)
    weakly = sum(asked.question.field == "speed" for asked, _ in foreseen) if options is None else 0
    return Verdict(len(record.answered), checked, len(record.ordered), weakly, faults)
