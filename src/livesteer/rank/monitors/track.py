"""One track on one rank: the samples that this rank has had, folded over time."""

from __future__ import annotations

import numpy as np

from livesteer.model.beats import slack_of
from livesteer.model.errors import BadRequest
from livesteer.model.monitors import Monitor
from livesteer.model.view import blame
from livesteer.rank.collectives.comm import Communicator
from livesteer.rank.collectives.exchange import exchange
from livesteer.tracks.interim import multiple_at, multiple_before
from livesteer.tracks.snapshot import Account
from livesteer.tracks.tiles import Tiles

_HOME_TILES = 4  # So many in a row have one home.


class Track:
    def __init__(self, order: Monitor) -> None:
        self.order = order
        self.tiles = Tiles(order.args["how"], order.args["shape"])
        self.account = Account(order.step, index=order.index)

    def begin_step(self, time: float) -> None:
        """Of a track with interim maps, before the step is folded."""
        account, order = self.account, self.order
        if account.time is None and account.step == order.step:
            account.after = multiple_before(order.args, order.step, time)
        elif account.time is None:
            account.after = multiple_at(order.args, account.step, time)
        else:
            account.after = account.multiple(order.args)
            if time > account.time:
                account.slack = slack_of(time, account.time)

    def miss(self, why: str) -> None:
        """Of a step that no rank folds."""
        self.account.missed += 1
        self.account.problem = why

    def fail(self, error: Exception) -> None:
        """Of one that this rank can't."""
        self.account.failed += 1
        self.account.problem = str(error) if isinstance(error, BadRequest) else blame("sampling raised", error)

    def send_home(self, comm: Communicator, numbers: np.ndarray) -> None:
        """Hand these tiles over. Each has one home, so what many ranks have held of it is merged there. Collective."""
        homes = homes_of(numbers, comm.size)
        numbers, homes = numbers[homes != comm.rank], homes[homes != comm.rank]
        parcels = {home: b"".join(self.tiles.part(numbers[homes == home])) for home in set(homes.tolist())}
        self.tiles.drop(numbers)
        for part in exchange(comm, parcels):
            self.tiles.merge(part)


def homes_of(numbers: np.ndarray, ranks: int) -> np.ndarray:
    return numbers // _HOME_TILES % ranks
