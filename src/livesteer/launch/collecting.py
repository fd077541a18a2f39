"""Waits until a gateway has stored what only the nodes hold of a run that is over.

Every role does that before it ends, however it was told to. A launcher waits too, so that it can report any loss.
"""

from __future__ import annotations

import asyncio
import logging
import time
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path
from typing import Any

from livesteer.log.thread import DiskThread
from livesteer.model.cluster import Cluster
from livesteer.model.errors import SteeringError
from livesteer.rank.log import last_word
from livesteer.rank.log.takeover import attempt_in, started_file
from livesteer.wire import codec, link, secure, tree
from livesteer.wire.neighbour import Neighbour

PATIENCE_S = 15.0  # for a role that is starting again, or for any other trouble to pass
_POLL_S = 0.1
_LAST_WORD_S = 3.0  # between two looks for one
_ALL = "the last of the tracks and records"
ASK_S = 2.0  # for a gateway's answer
_ROLES_PATIENCE_S, _SERVING_S_MAX = 3.0, 120.0
logger = logging.getLogger(__name__)


async def serve_until_saved(cluster: Cluster, expects_gateway: bool, ask_for_time: Callable[[], None]) -> None:
    """Returns once the gateways lack nothing, or none has been at work on it for a few seconds.

    A gateway that is silent may be frozen or cut off, and not have ended. A node's roles wait for that one.
    """

    async def ask(gateway: Neighbour[tree.Unsaved]) -> dict[str, str] | None:
        try:
            return (await asyncio.wait_for(gateway.ask(tree.Unsaved()), ASK_S)).things
        except (OSError, SteeringError) as error:
            troubles.append(error)
        return None

    began = hopeful_at = time.monotonic()
    with ExitStack() as stack:
        decoder, indices = codec.decoder(tree.Unsaved), range(len(cluster.gateways))
        gateways = [stack.enter_context(closing(Neighbour(cluster, it, decoder, ASK_S))) for it in indices]
        while True:
            ask_for_time()
            asked_at, troubles = time.monotonic(), list[Exception]()
            answers = [it for it in await asyncio.gather(*map(ask, gateways)) if it is not None]
            if not any(answers) and (answers or not expects_gateway):
                return
            is_silent = not answers and any(isinstance(it, TimeoutError) for it in troubles)
            if is_silent or not all([why for it in answers for why in it.values()]):
                hopeful_at = asked_at
            if asked_at > min(hopeful_at + _ROLES_PATIENCE_S, began + _SERVING_S_MAX):
                if answers:
                    return logger.warning("%s may not be saved: %s", _ALL, answers)
                return logger.info("no gateway is left to say whether %s are saved", _ALL)
            await asyncio.sleep(_POLL_S * (1 + len(cluster.nodes) / 100))  # A thousand agents may be asking.


async def hand_over_last_words(folder: Path, cluster: Cluster, may_have_one: Callable[[], bool]) -> None:
    """Give the log what rank 0 has left in this view of the run's folder, whenever it has closed without a gateway.

    The nodes know more of each outcome than rank 0 does, so they are first given time to reach a new gateway.
    """
    thread, is_left = DiskThread(), True
    while True:
        await asyncio.sleep(_LAST_WORD_S)
        if is_left or may_have_one():
            is_left = await thread.run(partial(_hand_over, folder, cluster))


def _hand_over(folder: Path, cluster: Cluster) -> bool:
    """True if one is still left. That of an earlier attempt is void, and no gateway takes it."""
    if not (word := last_word.left_in(folder, cluster)):
        return False
    is_void = word.seal.attempt < attempt_in(started_file(folder, cluster.run_id))
    for index in range(len(cluster.gateways)):
        with suppress(OSError, SteeringError):
            if is_void or (_takes(cluster, index, word.seal) and _takes(cluster, index, word.finish)):
                last_word.remove(folder, cluster, word)
                return False
    return True


def _takes(cluster: Cluster, index: int, request: tree.Message) -> bool:
    """False if that gateway can't use the log just now. It blocks."""
    decoder, keys = codec.decoder(tree.Verdict | tree.Beat), secure.run_keys(cluster)
    verdict = link.exchange(cluster.gateways[index].tree, [tree.Call(), request], decoder, ASK_S, keys)
    return not isinstance(verdict, tree.Denied)


def wait_until_saved(connect: Callable[..., Any], pause: Callable[[], Any] = lambda: time.sleep(_POLL_S)) -> list[str]:
    """Returns a sentence for each thing that is not saved. `pause` may return True to give up."""
    hopeful_at = time.monotonic()
    while True:
        try:
            with connect(timeout=2.0) as run:
                status = run.status()
            state, unsaved = status.state, status.unsaved
            if state == "waiting" and not status.ranks_reachable == status.ranks > 0:
                unsaved = {_ALL: "the gateway has not heard the nodes"}
        except SteeringError as error:
            state, unsaved = "", {_ALL: f"no gateway answers ({error})"}
        if is_at_work := state in ("ended", "dead") and not all(unsaved.values()):
            hopeful_at = time.monotonic()
        is_hopeless = (state == "dead" and not is_at_work) or time.monotonic() > hopeful_at + PATIENCE_S
        if not unsaved or is_hopeless or pause():
            return [f"{what} could not be saved to the last step: {why or 'no time'}" for what, why in unsaved.items()]
