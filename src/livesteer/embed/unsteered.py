"""The parameters of a compiled run that nobody steers, as unsteered.c saves them.

Such a checkpoint is a list of words, each of which ends with a zero byte. They are the mark, the step, four words for
each parameter, and the mark again. The four are its object, its name, its declaration and its value, in TOML.
"""

from __future__ import annotations

from typing import Any

from msgspec.structs import replace

from livesteer.embed import declarations
from livesteer.model.entries import Progress, Script
from livesteer.rank.collectives.comm import Alone
from livesteer.rank.log.opening import AttemptStart, LogSource
from livesteer.rank.objects.parameters import Parameters
from livesteer.rank.steering import Steering
from livesteer.wire import codec


def restore(saved: bytes) -> tuple[Steering, dict[str, Parameters]]:
    """A run of one rank that has the saved objects, with their values."""
    steering, made = Steering(Alone(), AttemptStart(Script("")), LogSource(None, None), ""), {}
    rows = list(zip(*[iter(saved.decode().split("\0")[2:-2])] * 4, strict=True))
    for owner in dict.fromkeys(row[0] for row in rows):
        own = [row[1:] for row in rows if row[0] == owner]
        declared: Any = declarations.params(", ".join(f"{name!r} = {declaration}" for name, declaration, _ in own))
        # A parameter that has neither a type nor a default was given its default as a double.
        declared |= {name: replace(it, type="float") for name, it in declared.items() if it.type is it.default is None}
        made[owner] = steering.parameters(owner, **declared)
        for name, value in declarations.keywords(", ".join(f"{it[0]!r} = {it[2]}" for it in own if it[2])).items():
            made[owner][name] = value
    return steering, made


def as_checkpoint(saved: bytes) -> bytes:
    """What `attach` resumes from."""
    progress = codec.decoder(Progress).decode(restore(saved)[0].checkpoint())
    return codec.encode(replace(progress, step=int(saved.split(b"\0")[1])))
