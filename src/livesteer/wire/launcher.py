"""What a rank tells `livesteer run` as it attaches. The answer is a refusal in words, or nothing."""

from __future__ import annotations

import os
import socket
from collections.abc import Mapping

import msgspec
from msgspec import Struct

ADDRESS = "LIVESTEER_RUN_SOCKET"  # the variable that holds the name of its abstract socket
LAUNCHERS = (
    "LIVESTEER_LAUNCHERS"  # the variable that names programs which wait for their ranks and pass their status on
)
_ANSWER_S = 120.0


class Arrival(Struct, frozen=True):
    ranks: int  # the size of its communicator
    launchers: list[str]


def stated_launchers(environment: Mapping[str, str]) -> list[str]:
    return [name.strip() for name in environment.get(LAUNCHERS, "").split(",") if name.strip()]


def announce(ranks: int) -> str:
    """Why this process may not attach. The text is empty if it may, or if `livesteer run` didn't start it."""
    if not (name := os.environ.get(ADDRESS)):
        return ""
    try:
        with socket.socket(socket.AF_UNIX) as stream:
            stream.settimeout(_ANSWER_S)
            stream.connect(f"\0{name}")
            stream.sendall(msgspec.json.encode(Arrival(ranks, stated_launchers(os.environ))) + b"\n")
            with stream.makefile("rb") as answer:
                return msgspec.json.decode(answer.readline(), type=str)
    except (OSError, msgspec.DecodeError) as error:
        return (
            f"this rank can't reach the `livesteer run` that started it ({error}), which serves one machine. "
            "For ranks on other machines, use `livesteer init`"
        )
