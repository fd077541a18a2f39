"""Commands whose callers stopped waiting, and may not know that they can still apply.

`asyncio.wait_for` makes its own error, which has no ticket, so its caller may well send the command again.
That retry is answered with the first one's ticket, once. A caller who has used that ticket means a second command.
"""

from __future__ import annotations

import asyncio
from collections.abc import Callable

from livesteer.client.pipeline import WAITING_MAX, PendingCommand
from livesteer.model.errors import Unavailable

Identity = Callable[[], bytes]  # It is equal for equal commands, and is worked out only when it is needed.


class Abandoned:
    def __init__(self) -> None:
        self._orders: dict[bytes, PendingCommand] = {}  # The oldest is first.

    def watch(self, order: PendingCommand, identity: Identity) -> None:
        def note(acked: asyncio.Future[object]) -> None:
            if acked.cancelled():
                self._orders[identity()] = order
                if len(self._orders) > WAITING_MAX:  # No retry comes after so many other cancellations.
                    del self._orders[next(iter(self._orders))]

        order.acked.add_done_callback(note)

    def check_no_retry(self, identity: Identity) -> None:
        order = self._orders.pop(identity(), None) if self._orders else None
        if order and order.submit.seq and not (order.refusal or order.is_claimed):
            error = Unavailable(
                f"{order.submit.command} was not sent again, since an equal command was cancelled after it had been "
                "sent, and may apply; this error's ticket is that one's. To send a second all the same, call once more"
            )
            error.ticket = order.ticket
            raise error
