"""A command's receipt."""

from __future__ import annotations

import asyncio
from contextlib import suppress

from livesteer.client.pipeline import PendingCommand
from livesteer.client.session import Session, seconds
from livesteer.model.entries import ADVANCE, PAUSING, SAVE, Outcome
from livesteer.model.errors import BadRequest, Overloaded, SteeringError, Unavailable
from livesteer.wire import api

_LOOK_S = 0.01


class TicketBase:
    """What is known of a command without waiting."""

    def __init__(self, order: PendingCommand) -> None:
        self._order = order

    @property
    def index(self) -> int | None:
        """The command's place in the log. None while it is in doubt, and if it was refused."""
        return self._order.index

    @property
    def client(self) -> str:
        return self._order.submit.client

    @property
    def seq(self) -> int:
        return self._order.submit.seq

    @property
    def _proof(self) -> str:
        return self._order.proof

    @property
    def _name(self) -> str:
        return f"{self._order.submit.object}.{self._order.submit.command}".lstrip(".")

    def __repr__(self) -> str:
        order = self._order
        state = f"logged as {order.index}" if order.index else order.refusal or "in doubt"
        return f"<Ticket for {self._name}: {state}>"


class Ticket(TicketBase):
    def __init__(self, order: PendingCommand, session: Session, timeout_s: float) -> None:
        super().__init__(order)
        self._session = session
        self._timeout_s = timeout_s
        submit = order.submit
        self._pausing = submit.command if not submit.object and submit.command in PAUSING else ""
        self._steps = submit.args["steps"] if self._pausing == ADVANCE else 0

    async def settle(self, timeout: float | None = None) -> int:
        """The index of a command that was in doubt, once it is known. Raises its refusal if it was refused."""
        order = self._order
        order.is_claimed = True
        try:
            async with asyncio.timeout(min(self._seconds(timeout), 1e9)):
                await order.settled.wait()
        except TimeoutError:
            cause = "its withdrawal is unconfirmed" if order.submit.void else order.setback or "no gateway has answered"
            raise self._unknown(f"it is still not known whether it was logged ({cause})") from None
        if order.index is None:
            raise order.refusal or AssertionError
        return order.index

    async def wait(self, timeout: float | None = None) -> Outcome:
        """What became of the command: its `status`, its `step` and `time`, and the number of `pieces` that it touched.

        After this, every query by this client shows the command's effect.
        """
        clock = self._session.loop.time
        timeout_s = self._seconds(timeout)
        deadline = clock() + timeout_s
        self._order.is_claimed = True
        index = self.index or await self.settle(timeout_s)
        try:
            request = api.Await(0, index, client=self.client, seq=self.seq, proof=self._order.proof)
            request.checkpoint = self._name == SAVE
            outcome: Outcome = (await self._session.insist(request, max(deadline - clock(), 1e-3))).outcome
        except SteeringError as error:
            awaited = "to have brought a checkpoint" if self._name == SAVE else "to be applied"
            reason = f"it is logged as {index}, but is not known {awaited} yet: {error}"
            raise self._unknown(reason, Unavailable if isinstance(error, Overloaded) else type(error)) from None
        if self._pausing and outcome.status == "applied":
            with suppress(SteeringError):  # The outcome is known, whatever happens here.
                await self._see_it_obeyed(outcome, deadline)
        return outcome

    async def _see_it_obeyed(self, outcome: Outcome, deadline: float) -> None:
        """Wait until the status shows the run paused where it was told to, or beyond."""
        session = self._session
        stop = (outcome.step or 0) + self._steps
        while (left_s := deadline - session.loop.time()) > 0:
            status = await session.request(api.Inspect(0), left_s)
            step = -1 if status.step is None else status.step
            has_arrived = not self._steps or step > stop or status.state not in ("running", "stalled")
            if has_arrived and (status.applied >= outcome.index or status.state in ("dead", "ended")):
                return session.note(status.attempt, step) if status.state == "paused" else None
            await asyncio.sleep(_LOOK_S)

    async def withdraw(self, timeout: float | None = None) -> bool:
        """Give up on a command in doubt. True if it will never apply; False if it had been logged after all."""
        timeout = self._seconds(timeout)
        self._session.pipeline.withdraw(self._order)
        try:
            await self.settle(timeout)
        except SteeringError as error:
            if error.ticket is not None:
                raise
        return self.index is None

    def _seconds(self, timeout: float | None) -> float:
        try:
            return seconds(timeout, self._timeout_s)
        except BadRequest as error:
            raise self._unknown(str(error), BadRequest) from None

    def _unknown(self, reason: str, kind: type[SteeringError] = Unavailable) -> SteeringError:
        """An error without a ticket would say that the command never applies."""
        error = kind(f"{self._name}: {reason}")
        error.ticket = self
        return error
