"""Stores the arrays of an HTTP command that no entry could hold, as the Python client would upload them.

Every copy of a command must get its first answer, whatever a gateway then knows of its object. So a command is known
by what was sent, and a malformed array is refused by the log, as any other wrong argument is.
"""

from __future__ import annotations

import asyncio
from contextlib import suppress
from typing import TYPE_CHECKING, Any

from msgspec.structs import replace

from livesteer.front import text
from livesteer.gateway import digests
from livesteer.model import series
from livesteer.model.entries import ENTRY_BYTES_MAX, FOLLOW
from livesteer.model.errors import BadRequest
from livesteer.model.params import check_array
from livesteer.model.spec import ObjectSpec, Param
from livesteer.wire import api

if TYPE_CHECKING:
    from livesteer.gateway import Gateway

_INLINE_BYTES_MAX = ENTRY_BYTES_MAX // 2


async def store(gateway: Gateway, submit: api.Submit) -> None:
    """Moves such arrays from the command's `args` to its `uploads`."""
    if (submit.object, submit.command) == ("", FOLLOW):
        await _store_series(gateway, submit)
    elif submit.object and submit.command in ("write", "scatter"):
        await _store_written(gateway, submit)


async def _store_series(gateway: Gateway, submit: api.Submit) -> None:
    lengths = [len(it) for name in series.COLUMNS if isinstance(it := submit.args.get(name), list)]
    if 8 * sum(lengths) > _INLINE_BYTES_MAX:
        given = {name: submit.args.pop(name, None) for name in series.COLUMNS}
        try:
            columns = {name: series.column(name, it) for name, it in given.items()}
        except BadRequest as error:
            submit.objection = str(error)
        else:
            submit.uploads = [await gateway.blobs.put(name, it) for name, it in columns.items()]


async def _store_written(gateway: Gateway, submit: api.Submit) -> None:
    key = "values" if "values" in submit.args or submit.command != "write" else "value"
    spec = gateway.run_state.specs.get(submit.object)
    declared = spec.commands.get(submit.command) if spec else None
    if not isinstance(given := submit.args.get(key), list) or (declared and not declared.builtin):
        return
    array = None
    try:
        array = await asyncio.to_thread(check_array, spec or ObjectSpec("", "mesh"), key, Param(type="array"), given)
    except BadRequest as error:
        submit.objection = str(error)
    if array is not None and array.nbytes <= _INLINE_BYTES_MAX:
        return
    del submit.args[key]
    text.check_args(submit)
    with suppress(OverflowError):  # A whole number of over 64 bits has no form in the log, and has been objected to.
        submit.digest = await asyncio.to_thread(_digest_with, submit, key, given)
    if array is not None:
        is_row = spec is not None and spec.is_row and array.ndim == 1
        submit.uploads = [await gateway.blobs.put("values", array[None] if is_row else array)]


def _digest_with(submit: api.Submit, key: str, given: Any) -> bytes:
    return digests.of(replace(submit, args=dict(sorted((submit.args | {key: given}).items()))))[0]
