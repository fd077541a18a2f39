"""How much steering a step can afford.

Every input comes from a ballot, so all ranks keep the same accounts and make the same choices. Each step waits
for its slowest rank, so the cost that counts is the greatest anywhere, less what that rank would have spent waiting.
The time of an agent on the ranks' cores counts in full.
An account may go into debt for work that can't be split; nothing more is then spent until steps have paid it back.
Commands and frames have accounts of their own, and agents on shared cores get what the two leave of the total, so no
kind of work can starve another.
"""

from __future__ import annotations

FRAME_INTERVAL_S = 0.04
# A rank with time to spare can still hold up a neighbour in mid-step, so this much of its cost always counts.
CHARGED_LEAST = 0.25
_UNWATCHED_SHARE, _UNWATCHED_INTERVAL_S = 0.002, 5.0
# Fractions of the budget. The rest is slack for costs that no clock in a rank sees, such as cache misses.
_TOTAL, _COMMANDS, _FRAMES = 0.76, 0.35, 0.35
_COMMANDS_YIELD = 0.5  # of their share, while agents are in debt, so that a storm leaves room for queries
_BATCH_INTERVAL_S = 0.25  # in such a storm: however small, a batch wakes every agent several times
_AGENTS_LEAST = 0.3  # of the total: what agents still get if the fixed costs alone are over it
_SMOOTHING_S = 3.0


# The most that any agent has been doing: nothing, answering lately, or working on the ranks' cores just now.
IDLE, WATCHED, WORKING = range(3)


def burst_s(step_s: float) -> float:
    """How long a stretch of its share an account may save up."""
    return max(1.0, 4 * step_s)


class Account:
    def __init__(self, fraction: float, bursts: float) -> None:
        self.fraction, self._bursts = fraction, bursts
        self.credit_s = 0.0

    @property
    def debt_s(self) -> float:
        return max(-self.credit_s, 0.0)

    def after(self, budget: Budget, elapsed_s: float, spent_s: float) -> float:
        share = self.fraction * budget.budget
        return min(self.credit_s + share * elapsed_s - spent_s, share * self._bursts * burst_s(budget.step_s))

    def settle(self, budget: Budget, elapsed_s: float, spent_s: float) -> None:
        self.credit_s = self.after(budget, elapsed_s, spent_s)


class Budget:
    def __init__(self, budget: float) -> None:
        self.budget = budget
        self.total, self.commands, self.frames = (
            Account(_TOTAL, 1.0),
            Account(_COMMANDS, 2.0),
            Account(_FRAMES, 1.0),
        )
        self.step_s = 0.0
        self._recent_s = self._recent_spent_s = 0.0
        self._command_s = 1e-3
        self._frame_s = self._since_step_s = self._fixed_s = 0.0
        self._since_frame_s = self._since_batch_s = float("inf")
        self._commands_run = self._commands_voted = 0  # costs are settled two ballots after they are run
        self._watched = self._rationed = False  # the second: the last batch took all the commands' credit

    @property
    def overhead(self) -> float:
        return self._recent_spent_s / max(self._recent_s - self._recent_spent_s, 1e-9)

    def settle(self, elapsed_s: float, total_s: float, commands_s: float, frames_s: float, activity: float) -> None:
        owed_s = self.commands.debt_s + self.frames.debt_s
        self.commands.settle(self, elapsed_s * (1 - _COMMANDS_YIELD * (self.total.credit_s < 0)), commands_s)
        self.frames.settle(self, elapsed_s, frames_s)
        # What commands and frames borrow comes out of the total as they repay it, so it doesn't stop queries.
        due_s = total_s + owed_s - self.commands.debt_s - self.frames.debt_s
        # Fixed costs come in lumps, such as a frame in eight steps, so it is their mean that must leave agents a part.
        agents_s = max(total_s - commands_s - frames_s, 0.0) if activity == WORKING else 0.0
        self._fixed_s += due_s - agents_s
        share = (1 - _AGENTS_LEAST) * self.total.fraction * self.budget
        paid_s = min(self._fixed_s, share * elapsed_s)
        self._fixed_s, due_s = min(self._fixed_s - paid_s, share * burst_s(self.step_s)), agents_s + paid_s
        before_s = self.total.credit_s
        self.total.settle(self, elapsed_s, due_s)
        unused_s = before_s + self.total.fraction * self.budget * elapsed_s - due_s - self.total.credit_s
        if not self._fixed_s:  # or it is spent already
            self.commands.settle(self, 0.0, -unused_s)  # what agents have no use for
        if self._commands_voted and commands_s:
            self._command_s += (commands_s / self._commands_voted - self._command_s) / 4
        self._commands_voted, self._commands_run = self._commands_run, 0
        if frames_s:
            self._frame_s += (frames_s - self._frame_s) / 4
        fading = _SMOOTHING_S / (_SMOOTHING_S + elapsed_s)
        self._recent_s = self._recent_s * fading + elapsed_s
        self._recent_spent_s = self._recent_spent_s * fading + total_s
        self._watched = activity >= WATCHED

    def pass_time(self, elapsed_s: float) -> None:
        self._since_frame_s += elapsed_s
        self._since_batch_s += elapsed_s
        self._since_step_s += elapsed_s

    def count_steps(self, steps: int) -> None:
        step_s, self._since_step_s = self._since_step_s / steps, 0.0
        self.step_s += (step_s - self.step_s) / 8 if self.step_s else step_s

    def commands_affordable(self) -> int:
        if self._rationed and self.total.credit_s < 0 and self._since_batch_s < _BATCH_INTERVAL_S:
            return 0
        credit_s = self.commands.credit_s - (self._commands_voted + self._commands_run) * self._command_s
        return 0 if credit_s < 0 else 1 + int(credit_s / max(self._command_s, 1e-6))

    def count_commands(self, count: int) -> None:
        if count:
            self._rationed, self._since_batch_s = count >= self.commands_affordable(), 0.0
        self._commands_run += count

    def frame_due(self, news: bool) -> bool:
        """Whether to keep this step. `news` means that commands have applied since the last frame."""
        interval_s = FRAME_INTERVAL_S
        if not self._watched:
            interval_s = min(max(interval_s, self._frame_s / _UNWATCHED_SHARE), _UNWATCHED_INTERVAL_S)
        if news:
            interval_s = FRAME_INTERVAL_S / 2
        if self._since_frame_s < interval_s or self.frames.credit_s < 0:
            return False
        self._since_frame_s = 0.0
        return True
