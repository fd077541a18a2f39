"""The first call that a simulation makes."""

from __future__ import annotations

import os
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from livesteer.model.errors import UsageError
from livesteer.rank.collectives.comm import adapt, release
from livesteer.rank.collectives.exchange import is_so_anywhere
from livesteer.rank.log.opening import Wishes, open_run
from livesteer.rank.steering import Steering


def attach(
    comm: Any = None,
    *,
    resume: bytes | None = None,
    replay: str | Path | None = None,
    skip: Iterable[int] = (),
    revise: Iterable[int] = (),
    keep: Iterable[int] = (),
    unsteered: bool = False,
    folder: str | Path | None = None,
    node: str | None = None,
) -> Steering:
    """Make this simulation steerable. Collective over `comm`: an mpi4py communicator, or None for one process.

    `folder` holds the run's cluster.json, and defaults to $LIVESTEER_DIR; with neither, the run is not steered.
    `node` defaults to $LIVESTEER_NODE, then to the host's name. No steering process has to be running, unless the
    run has been started before: then a gateway must answer, so that its commands can be applied again. A run has one
    live attempt, so `attach` is refused while an earlier one is still running.
    `resume` is what `checkpoint` returned. `replay` is a log file, to apply with no steering network.
    In a replay, `skip` names commands to leave out, by index, and `revise` those that may end otherwise than the log
    says. $LIVESTEER_SKIP and $LIVESTEER_REVISE add to these, as in 3,7-20. A resume refuses both, since only a branch
    changes a run's past, and `keep` has been removed. A steered run's checkpoint needs its folder or a `replay`, unless
    `unsteered` or LIVESTEER_UNSTEERED=1 gives up the commands that came after it.
    Only rank 0's arguments count, apart from `node`. LIVESTEER_CHECK=1 on any rank turns on the checking mode for all.
    """
    ranks = adapt(comm)
    try:
        opened = open_run(ranks, Wishes(resume, replay, skip, revise, keep, unsteered), folder, node)
        if is_so_anywhere(ranks, [os.environ.get("LIVESTEER_CHECK", "") not in ("", "0")])[0]:
            from livesteer.rank.checking.steering import CheckedSteering

            return CheckedSteering(ranks, *opened)
        return Steering(ranks, *opened)
    except UsageError:
        release(ranks)
        raise
