"""Messages inside the cluster. Children dial their parents: agents a station, stations every gateway.

Sets of ranks and of cover tiles are packed by `model.bits`. Frames are numbered by `serial`, from 1 in each
attempt and alike on all ranks.
"""

from __future__ import annotations

import math
from enum import IntEnum

from msgspec import Raw, Struct

from livesteer.model.entries import Entry, Outcome, Progress, Script
from livesteer.wire.receipts import Receipts, Rewind

WATCHED_S = 60.0  # after an Ask or Entries, in which the ranks keep as many steps as they can afford


class Message(Struct, tag=True, array_like=True):
    pass


class Hello(Message):
    """The first message on a link whose ends `wire.secure` has proved."""

    name: str  # a node, a station, or empty for rank 0


class Beat(Message):
    """Sent on a link that has been idle, so that silence means trouble. A parent's may tell its child to move."""

    unheard: bool = False  # nothing from this child has arrived for a while
    orphaned: bool = False  # this station reaches no gateway


class Member(Struct, frozen=True, array_like=True):
    node: str
    ranks: bytes
    bulk: str = ""  # where the agent serves bulk data
    state: str = "ok"  # the agent's: ok, silent or lost
    stall: str = ""  # its ranks', while no step finishes: stopped, dead, working or waiting
    covers: dict[int, dict[str, bytes]] = {}  # of its last two frames, by serial, unless it is ok
    serial: int = 0  # of the last frame that was heard from it, unless it is ok


class Roster(Message):
    """Who is below, and what they declare. Sent when it changes."""

    attempt: int
    size: int
    members: list[Member]
    objects: list[bytes] | None  # encoded ObjectSpecs; None on the wire if they are as before


class Mark(Struct, frozen=True, array_like=True):
    serial: int
    step: int
    time: float
    index: int


class Summary(Struct, frozen=True, array_like=True):
    """All that a parent learns of a frame. Its size doesn't depend on the patches."""

    mark: Mark
    ranks: bytes
    covers: dict[str, bytes]
    counts: dict[str, int]


class Vitals(Struct, frozen=True, array_like=True):
    proved: int = 0  # a ballot has shown that all ranks published this serial
    applied: int = 0  # by every rank below that can be heard
    held: int = 0  # the highest index known to be anywhere in the tree
    ended: bool = False
    forked: bool = False  # ranks were staged different entries for one index
    shared: bool = False  # some agent takes CPU from ranks
    step_s: float = 0.0
    overhead: float = 0.0
    rest_s: float = 0.0  # the ranks are timing the step after this frame with no queries, so send none for this long
    income: float = math.inf  # the share of a core that the budget gives each agent for queries
    saves_s: float = 0.0  # how many seconds of that income can be saved

    @property
    def progress(self) -> tuple[int, int, bool, bool]:
        """The part that concerns the log."""
        return self.applied, self.held, self.ended, self.forked


class Report(Message):
    attempt: int
    summaries: list[Summary]
    vitals: Vitals
    receipts: Receipts | None = None  # an agent's; a station sends its own apart


class Ask(Struct, array_like=True):
    id: int
    attempt: int
    serial: int  # 0 for a question about the node, not a frame
    key: str
    view: str
    args: Raw
    cover: bytes | None
    needed: int | None
    timeout_s: float
    cost_s: float = 0.0
    pin: bool = False  # keep the frame while answering: it was lost the last time
    urgent: bool = False  # a later round of a query, which has already waited for one batch
    rationed: bool = False  # its gateway is refusing others


class Asks(Message):
    asks: list[Ask]


class More(IntEnum):
    """What may still follow a part."""

    NOTHING = 0
    FROM_SILENT = 1
    EXPECTED = 2


class Part(Struct, array_like=True):
    id: int
    ranks: bytes  # that have answered, or were ruled out for this frame
    partials: list[Raw] = []
    area: int = 0
    found: bool = False  # one of them has the object
    more: More = More.NOTHING
    lost: bool = False  # a frame was gone before it could be read
    error: str = ""
    cost_s: float = 0.0
    stranded: bool = False  # the rest is expected only from nodes that have gone quiet


class Parts(Message):
    parts: list[Part]
    pause_s: float = 0.0  # how long the budget needs before more work is sent
    rest_s: float = 0.0  # how long this child would like to be left, so that its next batch is larger
    saved_s: float = math.inf  # the queries' credit, in seconds of their income; below 0 in debt


class Want(Message):
    """Answered by Entries, as soon as there are any after this index. It replaces any earlier Want."""

    after: int


class Entries(Message):
    after: int
    entries: list[Entry]
    more: bool = False  # the Want stays open, for what follows these


class Settings(Message):
    """What the log says: the newest attempt, and the budget if a user has set one."""

    attempt: int
    budget: float | None


class Begin(Message):
    """From rank 0. Answered by Granted with the attempt's number, or 0 if `after` is no longer the newest.

    That stops the request of a dead launch, held up in a frozen gateway, from fencing off a live one.
    """

    nonce: str
    progress: Progress | None
    skip: list[int]
    after: int
    abandons: int = 0  # an attempt of the sender's own, which need not have ended


class Seal(Message):
    """From rank 0. Answered by Granted with the last index."""

    attempt: int


class Fetch(Message):
    """From rank 0. Answered by Page."""

    after: int


class Finish(Message):
    """From rank 0, with what it knows of the last entries. Answered by Granted once their steps are saved."""

    attempt: int
    outcomes: list[Outcome]


class Bulk(Message):
    """Turns the link into one for large arrays. The request is for `livesteer.bulk` to read."""

    request: bytes


class Granted(Message):
    number: int


class Page(Message):
    """Entries from the log; `script.steps` covers those whose steps are saved."""

    script: Script
    saved: int
    attempt: int
    started: bool = False  # the gateway knows that the run has had an attempt


class Denied(Message):
    reason: str
    final: bool


Upward = Hello | Beat | Roster | Report | Receipts | Parts | Want | Begin | Seal | Fetch | Finish | Bulk
Downward = Beat | Asks | Entries | Rewind | Settings
Verdict = Granted | Page | Denied
