"""A client's commands: numbered, sent in order, and sent again until the log has answered for each.

A command gets its number when it is first sent, and the log takes number n only after n - 1. So order holds
whichever gateways the copies pass through, and this file only has to see that every number is settled:

- An Ack or a final Failure settles a command.
- After any other Failure, or a move to another gateway, the unsettled commands are sent again from the oldest.
- Overloaded cuts the number of commands in flight, and acks raise it again, so a refused burst isn't resent whole.
  For a while after it, a command that is near its deadline is refused here, since a gateway may keep it waiting.
- A command whose deadline passes is in doubt. Its caller gets Unavailable with the ticket, it is still sent until it
  is settled, and no new command is sent before then.
- A doubt can't be settled before the commands ahead of it are. So once it is old, they stop waiting for the budget.
- If every copy of the oldest command was refused on arrival, none can reach the log, so it may be refused here.
  Its number is then never filled, which also dooms all copies of its successors: they start afresh under a new name.
  If some copy may yet reach the log, the command is withdrawn instead, and the log says which came first.
- The log remembers a bounded number of clients. One that it has forgotten takes a new name too, and carries over
  only commands that can't have been logged under the old one.
- A restored log can't vouch for names from before the restore. So a client that hears of one takes a new name unasked.
- A log that has dropped an ack of this client takes nothing from it, not even a withdrawal. Its doubts then remain.
"""

from __future__ import annotations

import asyncio
from collections import deque
from collections.abc import Callable, Coroutine, Iterator
from itertools import islice, takewhile
from random import Random
from typing import Any

from livesteer.client.gateways import Gateways
from livesteer.model.entries import WAIT_FOR_TURN_S, Blob
from livesteer.model.errors import BadRequest, Overloaded, SteeringError, Unavailable
from livesteer.wire import api
from livesteer.wire.link import Link

WAITING_MAX = 65536
WAITING_BYTES_MAX = 1 << 30
# A gateway checks all that have come before it turns to other clients, which takes it about 0.1 ms for each.
FLIGHT_MAX = 128
FLIGHT_BYTES_MAX = 8 << 20
OVERDUE_S = 1.0
DOUBT_S = 20.0  # An overload may keep a command in doubt for so long after its deadline.
# Under overload, a command with less time left is refused, not sent and left in doubt.
ANSWER_S = WAIT_FOR_TURN_S + 0.15
FORGOTTEN = "forgotten"  # A Failure has this code if the log no longer knows this client.
UNLOGGED = "unlogged"  # A restored log gives this code, since it also knows that no copy of the command is in the run.
RETRY_S_MIN, RETRY_S_MAX = 0.02, 0.25
_GIVEN_UP = "the command was given up, and will never apply"

Upload = Callable[[], Coroutine[Any, Any, list[Blob]]]


class PendingCommand:
    """One command on its way to the log."""

    def __init__(self, submit: api.Submit, size: int, deadline: float, acked: asyncio.Future[Any]) -> None:
        self.submit = submit
        self.size = size
        self.deadline = deadline
        self.acked = acked  # The caller's future gives the ticket, or raises, by the deadline.
        self.ticket: Any = None
        self.is_claimed = False  # True once its caller has asked the ticket what became of it.
        # The command's large arrays must be stored before it is sent.
        self.upload: asyncio.Task[list[Blob]] | None = None
        self.settled = asyncio.Event()
        self.index: int | None = None
        self.proof = ""
        self.refusal: SteeringError | None = None
        self.setback: SteeringError | None = None  # This is the last Failure that was not final.
        self.live_copies = 0  # So many copies have been sent, and are not known to have been turned away.
        self.ids: list[int] = []  # The copies with these ids may yet be answered. The oldest is first.
        # This link owes the answer to the newest copy. It is None if the command is to be sent again.
        self.link: Link | None = None


class Pipeline:
    """One client's unsettled commands. Those in `_waiting` have no number yet, and those in `_flight` do."""

    def __init__(self, gateways: Gateways, ids: Iterator[int], random: Random) -> None:
        self._gateways = gateways
        self._ids = ids
        self._random = random
        self._loop = asyncio.get_running_loop()
        self._waiting: deque[PendingCommand] = deque()  # These commands have no numbers yet.
        self._flight: deque[PendingCommand] = deque()  # These have numbers. The first is the oldest that is unsettled.
        self._copies: dict[int, PendingCommand] = {}
        self._waiting_bytes = self._flight_bytes = 0
        self._name = ""
        self._named_by: api.Session | None = None  # This was the newest welcome when the name was taken.
        self._seq = 0
        self._acked = (0, "")  # This is the highest index that has been acked, with its proof.
        self._outdated: api.Session | None = None  # This welcome's position is too old for a new name.
        self._retry_at: float | None = None  # It is set after a setback, until the oldest command is settled.
        self._retry_s = RETRY_S_MIN
        self._progress_at = 0.0
        self._window = FLIGHT_MAX
        self._overload: Overloaded | None = None  # This refusal was the last to cut the window.
        self._calm_at = 0.0  # That refusal asked to be tried again at this time.

    @property
    def busy(self) -> bool:
        return bool(self._waiting or self._flight)

    def dropped(self) -> int:
        """The index of the last acked command, if a restore has since dropped that. Otherwise 0."""
        (index, proof), welcome = self._acked, self._gateways.welcome
        return index if welcome and welcome.lineage and welcome.lineage.epoch_of(index) != api.epoch_in(proof) else 0

    def add(self, order: PendingCommand, upload: Upload | None = None) -> None:
        if len(self._waiting) >= WAITING_MAX or self._waiting_bytes > WAITING_BYTES_MAX:
            raise Overloaded(f"this client already has {len(self._waiting)} commands queued; wait for some of them")
        if upload is not None:
            order.upload = self._loop.create_task(upload())
            order.upload.add_done_callback(lambda _: self.pump())
        self._waiting.append(order)
        self._waiting_bytes += order.size
        self.pump()

    async def drain(self) -> None:
        """Wait until every command so far is acked, refused or past its deadline."""
        if unanswered := [order.acked for order in (*self._flight, *self._waiting) if not order.acked.done()]:
            await asyncio.wait(unanswered)

    def withdraw(self, order: PendingCommand) -> None:
        """Ask the log to refuse a command in doubt, unless it already has it."""
        if not order.settled.is_set():
            order.submit.void = True
            order.link = None
            order.setback = Unavailable("the command was withdrawn before it was logged, and will never apply")
            self.rewind()

    def pump(self) -> None:
        """Number and send the waiting commands that may go now."""
        link = self._gateways.link
        flight = self._flight
        while self._waiting:
            order = self._waiting[0]
            if self._overload and self._is_too_late(order):
                self._expire(order, self._overload)
            if not order.acked.done():
                blocked = self._retry_at is not None or (flight and flight[0].acked.done())
                blocked = blocked or (flight and flight[-1].link is None and not flight[-1].settled.is_set())
                blocked = blocked or self._gateways.welcome is self._outdated
                full = len(flight) >= self._window or self._flight_bytes > FLIGHT_BYTES_MAX
                if link is None or blocked or full or (order.upload and not order.upload.done()):
                    return
            self._waiting_bytes -= self._waiting.popleft().size
            if order.acked.done():
                self._settle(order, Unavailable(_GIVEN_UP))
            elif order.upload and (error := order.upload.exception()):
                self._settle(order, error if isinstance(error, SteeringError) else Unavailable(repr(error)))
            elif link is not None:
                order.submit.uploads = order.upload.result() if order.upload else []
                self._launch(order, link)

    def rewind(self) -> None:
        """Send, oldest first, the unsettled commands that the present gateway doesn't owe an answer to."""
        link = self._gateways.link
        if link is None:
            return
        self._retry_at = None
        self._progress_at = self._loop.time()
        withdrawals = len(list(takewhile(lambda it: it.submit.void, self._flight)))  # The budget holds none back.
        for order in list(islice(self._flight, max(self._window, withdrawals))):
            if order.link is link or order.settled.is_set():
                continue
            if self._overload and not order.live_copies and self._is_too_late(order):
                if order is self._flight[0]:
                    self._refuse_oldest(order.setback or self._overload)
                break
            self._send(order, link)
        self.pump()

    def receive(self, link: Link, response: Any) -> None:
        order = self._copies.pop(response.id, None)
        if order is None:
            return
        newest = order.ids[-1] == response.id
        order.ids.remove(response.id)
        if isinstance(response, api.Ack):
            self._acked = max(self._acked, (response.index, response.proof))
            order.proof = response.proof
            self._window = min(self._window + 1, FLIGHT_MAX)
            self._settle(order, response.index)
        elif response.final:
            self._settle(order, order.setback if order.submit.void and order.setback else response.error())
        else:
            error = response.error()
            order.live_copies -= response.code == FORGOTTEN or not isinstance(error, Unavailable)
            if response.code == UNLOGGED and order is self._flight[0]:
                order.live_copies = 0
            is_shut_out = isinstance(error, BadRequest) and order.live_copies and self.dropped()
            if (response.code in (FORGOTTEN, UNLOGGED) or is_shut_out) and order is self._flight[0]:
                self._forgotten(error)
            elif newest and order.link is link:
                self._set_back(order, link, error)
        self._advance()

    def tick(self, now: float) -> None:
        gateways = self._gateways
        for order in (*self._flight, *self._waiting):
            if now >= order.deadline and not order.acked.done():
                self._expire(order, order.setback or Unavailable(self._why_unanswered()))
        self._advance()
        if gateways.welcome is self._outdated:
            gateways.greet()
        if not self._flight or gateways.link is None:
            return
        oldest = self._flight[0]
        if oldest.link is None and now >= (self._retry_at or 0):
            self._progress_at = now
            self._send(oldest, gateways.link)
        elif oldest.link is not None and now > self._progress_at + OVERDUE_S:
            self._progress_at = now
            gateways.shun(oldest.link)

    def abandon(self, error: SteeringError) -> None:
        """No gateway will take this client's commands any more."""
        orders = [order for order in (*self._flight, *self._waiting) if not order.settled.is_set()]
        self._flight.clear()
        self._waiting.clear()
        self._waiting_bytes = self._flight_bytes = 0
        self._name = ""
        self._retry_at = None
        for order in orders:
            if order.live_copies:
                self._settle(order, _doubt(order, f"{error}; look for it in the history"))
            else:
                self._settle(order, type(error)(str(error)))

    def _why_unanswered(self) -> str:
        if self._flight and (oldest := self._flight[0]).setback and not oldest.submit.void:
            return f"an earlier command is not settled ({oldest.setback})"
        return f"no answer in time ({self._gateways.trouble()})"

    def _is_too_late(self, order: PendingCommand) -> bool:
        """Whether a gateway that was overloaded just now may not answer by the command's deadline."""
        now = self._loop.time()
        lately = self._window < FLIGHT_MAX and now < self._calm_at + OVERDUE_S
        return lately and order.deadline < max(now, self._calm_at) + ANSWER_S

    def _launch(self, order: PendingCommand, link: Link) -> None:
        submit, welcome = order.submit, self._gateways.welcome
        assert welcome is not None
        if not (self._name and self._named_by and (self._flight or self._named_by.lineage == welcome.lineage)):
            self._name = self._random.randbytes(12).hex()
            self._named_by = welcome
            self._seq = 0
        if not self._flight:
            self._progress_at = self._loop.time()
        self._seq += 1
        submit.client = self._name
        submit.born = self._named_by.position
        submit.seq = self._seq
        self._flight.append(order)
        self._flight_bytes += order.size
        self._send(order, link)

    def _send(self, order: PendingCommand, link: Link) -> None:
        submit = order.submit
        submit.id = next(self._ids)
        submit.acked, submit.proof = self._acked
        if len(order.ids) > len(self._gateways.peers):
            del self._copies[order.ids.pop(0)]
        order.ids.append(submit.id)
        order.live_copies += 1
        order.link = link
        self._copies[submit.id] = order
        link.send(submit)

    def _set_back(self, order: PendingCommand, link: Link, error: SteeringError) -> None:
        order.link = None
        if not order.submit.void:
            order.setback = error
        if isinstance(error, Overloaded):
            self._window = 1
            self._overload = error
            self._calm_at = self._loop.time() + min(error.retry_after, OVERDUE_S)
        if order is not self._flight[0]:
            return
        now = self._loop.time()
        wait_s = max(self._retry_s, getattr(error, "retry_after", 0.0))
        self._retry_at = now + min(wait_s, OVERDUE_S)  # All later commands wait with it.
        again, self._retry_s = self._retry_s > RETRY_S_MIN, min(2 * self._retry_s, RETRY_S_MAX)
        if isinstance(error, Unavailable):
            if again:  # A sound gateway's copy of the log can be a moment behind this client's acks.
                self._gateways.shun(link)
            return
        in_the_way = self._up_to_an_old_doubt(now) if isinstance(error, Overloaded) else []
        if isinstance(error, Overloaded) and not in_the_way and now + wait_s + ANSWER_S < order.deadline:
            return
        if not order.live_copies:
            if wait_s > OVERDUE_S:  # So long a wait is for an expensive command alone, and says nothing about the next.
                self._calm_at = now
            self._refuse_oldest(order.setback or error)
            return
        for it in in_the_way or [order]:
            if not it.submit.void:
                it.submit.void, it.setback = True, error

    def _up_to_an_old_doubt(self, now: float) -> list[PendingCommand]:
        """The last command that has been in doubt for too long, with all before it."""
        orders = [it for it in self._flight if not it.settled.is_set()]
        while orders and not (orders[-1].live_copies and now > orders[-1].deadline + DOUBT_S):
            orders.pop()
        return orders

    def _expire(self, order: PendingCommand, error: SteeringError) -> None:
        if not order.submit.seq:
            unsent = "the command was not sent, and will never apply"
            if self._overload and self._window < FLIGHT_MAX and self._gateways.link:
                return self._settle(order, Overloaded(f"{unsent}: {self._overload}", self._overload.retry_after))
            self._settle(order, Unavailable(f"{unsent}: {error}"))
        elif order.live_copies:
            order.acked.set_exception(_doubt(order, str(error)))
        elif order is self._flight[0]:
            self._refuse_oldest(error)
        else:  # Every copy was turned away, but its number must still be filled.
            order.submit.void = True
            order.setback = error
            order.acked.set_exception(error)

    def _refuse_oldest(self, error: SteeringError) -> None:
        self._settle(self._flight[0], error)
        self._rename()

    def _forgotten(self, error: SteeringError) -> None:
        if self._flight[0].live_copies:
            for order in self._flight:
                self._settle(order, _doubt(order, str(error)))
        self._outdated = self._gateways.welcome
        self._rename()
        self._gateways.greet()

    def _rename(self) -> None:
        """Put the unsettled commands, none of which can ever be logged as numbered, back at the head of the queue."""
        for order in reversed(self._flight):
            if order.acked.done():
                self._settle(order, Unavailable(_GIVEN_UP))
            if order.settled.is_set():
                continue
            self._forget_copies(order)
            order.submit.seq = 0
            order.live_copies = 0
            order.link = None
            self._waiting.appendleft(order)
            self._waiting_bytes += order.size
        self._flight.clear()
        self._name = ""
        self._retry_at = None
        self._flight_bytes = 0

    def _advance(self) -> None:
        flight = self._flight
        moved = False
        while flight and flight[0].settled.is_set():
            self._flight_bytes -= flight.popleft().size
            moved = True
        if moved:
            self._retry_s = RETRY_S_MIN
            self._progress_at = self._loop.time()
            if self._retry_at is not None or self._window < FLIGHT_MAX or (flight and flight[0].link is None):
                self._retry_at = None
                return self.rewind()
        self.pump()

    def _settle(self, order: PendingCommand, answer: int | SteeringError) -> None:
        if order.settled.is_set():
            return
        self._forget_copies(order)
        order.settled.set()
        order.submit.args = {}
        if order.upload:
            order.upload.cancel()
        if isinstance(answer, int):
            order.index = answer
            if not order.acked.done():
                order.acked.set_result(order.ticket)
        else:
            order.refusal = answer
            if not order.acked.done():
                order.acked.set_exception(answer)

    def _forget_copies(self, order: PendingCommand) -> None:
        for id in order.ids:
            del self._copies[id]
        order.ids.clear()


def _doubt(order: PendingCommand, reason: str) -> Unavailable:
    error = Unavailable(f"it is not known whether {order.submit.command} was logged (its ticket will tell): {reason}")
    error.ticket = order.ticket
    return error
