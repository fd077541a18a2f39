"""Lets the log know a repeated command that came as JSON, whose keys may be in any order."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

import msgspec
from msgspec.structs import replace

from livesteer.log.rules import REUSED
from livesteer.wire import api

Respond = Callable[[Any], None]


def in_order(args: dict[str, Any]) -> dict[str, Any]:
    return msgspec.to_builtins(args, order="sorted")


def pass_on(ask: Callable[[Any, Respond], None], request: Any, respond: Respond) -> None:
    """The log knows a command by its bytes, so keys are sorted. Logs of earlier releases have them as they came."""
    if not isinstance(request, api.Submit):
        return ask(request, respond)

    def answered(answer: Any) -> None:
        if isinstance(answer, api.Failure) and answer.message == REUSED.format(request.seq):
            ask(request, respond)  # the number is used up, so this can log nothing
        else:
            respond(answer)

    ask(replace(request, args=in_order(request.args)), answered)
