"""Makes good, from a gateway's earlier copy, the steps that a track lost when a checkpoint's shares were gone.

A copy from before the checkpoint is simply merged. One from after it also has steps that the resume has undone, and
nothing says that they come out the same again. But each sample has the time of its extreme. If that is no later than
the checkpoint's, the sample is right. If it is later, the lost steps were all short of it, so they no longer matter
once the new attempt has come as far. A duration has no such time, so only an earlier copy helps it.
"""

from __future__ import annotations

import numpy as np
from msgspec.structs import replace

from livesteer.tracks.sheet import Sheet
from livesteer.tracks.snapshot import Loss


def mend(sheet: Sheet, loss: Loss, copy: Sheet) -> None:
    """It changes `sheet`. The two must have had the same past up to the checkpoint, or up to the copy's step."""
    how, account, (numbers, pages) = sheet.tiles.how, sheet.account, copy.tiles.part()
    lacking = min(max(loss.step - copy.account.step, 0), loss.missed)
    problem = f"steps {copy.account.step + 1} to {loss.step} are missing, since a checkpoint's shares were gone"
    if copy.account.step > loss.step:
        if how == "duration" or loss.time is None:
            return
        values, times = pages[:, 0], pages[:, 1]
        undone = (times > loss.time) & (times < np.inf)
        sign, is_held = -1 if how == "min" else 1, sheet.tiles.states[numbers, None, None] > 0
        is_passed = is_held & (sign * sheet.tiles.part(numbers)[1][:, 0] >= sign * values)
        if how != "first" and (undone & ~is_passed).any():
            lacking, problem = loss.missed, account.problem
        values[undone] = times[undone] = np.nan
    sheet.tiles.merge(b"".join([numbers, pages]))
    if not lacking:
        problem = account.problem if account.missed > loss.missed or account.failed else copy.account.problem
    missed = account.missed - loss.missed + min(lacking + copy.account.missed + copy.account.failed, loss.missed)
    sheet.account = replace(account, missed=missed, problem=problem)
