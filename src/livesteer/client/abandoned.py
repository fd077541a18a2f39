"""Commands whose callers stopped waiting, and may not know that they can still apply.

`asyncio.wait_for` makes its own error, which has no ticket, so its caller may well send the command again.
That retry is answered with the first one's ticket, once. A caller who has used that ticket means a second command.

Only a command that would do more the second time is watched. Any other, such as a `set`, is simply sent. That does no
harm if it is a retry, and is needed if it is not, since the first one may have been overwritten.
"""

from __future__ import annotations

import asyncio
from collections import deque
from collections.abc import Callable
from typing import Any

from livesteer.client.declared import Declared
from livesteer.client.pipeline import WAITING_MAX, PendingCommand
from livesteer.model.entries import ADVANCE, GROUP, SCHEDULE
from livesteer.model.errors import Unavailable

Identity = Callable[[], bytes]  # It is equal for equal commands, and is worked out only when it is needed.


def accumulates(find: Callable[[str], Declared | None], object: str, command: str, args: dict[str, Any]) -> bool:
    """Whether two of it may do more than one. A solver's own command may."""
    if (object, command) == ("", GROUP):
        return any([accumulates(find, it["object"], it["command"], it["args"]) for it in args["commands"]])
    if not object:
        return command in (ADVANCE, SCHEDULE)
    declared = (target := find(object)) and target.spec.commands.get(command)
    return not (declared and declared.builtin) or "add" in (command, str(args.get("how")))


class Abandoned:
    def __init__(self) -> None:
        # The oldest is first. No retry comes after so many other cancellations.
        self._orders: deque[tuple[bytes, PendingCommand]] = deque(maxlen=WAITING_MAX)

    def watch(self, order: PendingCommand, identity: Identity) -> None:
        def note(acked: asyncio.Future[object]) -> None:
            if acked.cancelled():
                self._orders.append((identity(), order))

        order.acked.add_done_callback(note)

    def check_no_retry(self, identity: Identity) -> None:
        digest = identity() if self._orders else b""
        for found in [it for it in self._orders if it[0] == digest]:
            self._orders.remove(found)
            if (order := found[1]).submit.seq and not (order.refusal or order.is_claimed):
                error = Unavailable(
                    f"{order.submit.command} was not sent again, since an equal command was cancelled after it had "
                    "been sent, and may apply; this error's ticket is that one's. To send a second all the same, call "
                    "once more"
                )
                error.ticket = order.ticket
                raise error
