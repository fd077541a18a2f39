"""Makes the ranks find their monitors too expensive, whatever those cost."""

from contextlib import ExitStack
from unittest.mock import patch

from livesteer.budget.monitors import MonitorsPace


def keeping_only(fitting: float, pace: float = 1.0) -> ExitStack:
    """Until it is closed, each period stops all but that part of the alarms and tracks, and thins the later records."""

    def settle(self, *args):
        self.is_choice_due = True
        return args[-1]

    def choose(self, served, *_):
        firm = [it for it in served if it.kind != "record"]
        kept = int(fitting * len(firm)) if self.pace == 1 else len(firm)
        if pace < 1:
            self.thinned_from, self.pace = firm[kept - 1].index + 1 if kept else 1, pace
        self.is_choice_due = False
        return firm[kept:]

    stack = ExitStack()
    stack.enter_context(patch.multiple(MonitorsPace, settle=settle, choose=choose))
    return stack
