"""The part of making a branch that needs the run: checking what is asked, and fetching its backup."""

from __future__ import annotations

import http.client
import math
import shutil
from collections.abc import Iterable, Mapping
from contextlib import closing
from itertools import islice
from numbers import Integral, Real
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace

from livesteer.client import arguments, compound, forcing, past, tracks
from livesteer.client.session import Session, seconds
from livesteer.model.coordinates import brief
from livesteer.model.entries import ADDITIONS_MAX, ALARM, DEFINE, FOLLOW, RECORD, TRACK, Blob, Command
from livesteer.model.errors import BadRequest, Unavailable
from livesteer.model.series import COLUMNS
from livesteer.model.spec import ObjectSpec
from livesteer.wire import api, blobs, codec, secure

_FORM = 'give each addition as (step, (object, command, arguments)), such as (150, ("breach", "set", {"inflow": 0}))'
_MESSAGE_BYTES_MAX = (8 << 20) - 1024  # as a gateway takes, less the message's own fields
_SKIP_MAX = 1 << 16
_COPYING_S = 600.0  # A gateway may take so long to write a backup.


def checked(skip: Any, until_step: Any, until_time: Any) -> dict[str, Any]:
    """A skip is an index, or a ticket or a record that has one."""
    if not isinstance(skip, Iterable) or isinstance(skip, str | Mapping):
        raise BadRequest(f"skip takes a list of commands' indices, not {brief(skip)}")
    indices = {_whole("each of skip", getattr(it, "index", it)) for it in islice(skip, _SKIP_MAX)}
    if until_time is not None and (until_step is not None or not _is_finite(until_time)):
        raise BadRequest("give either until_step, a whole number, or until_time, a finite model time")
    return {
        "skip": sorted(indices),
        "until_step": None if until_step is None else _whole("until_step", until_step),
        "until_time": None if until_time is None else float(until_time),
    }


async def additions(run: Any, add: Any, timeout: float | None) -> tuple[list[Command], dict[str, bytes]]:
    """As a gateway has checked them, and their large arrays by digest. `run` is the asyncio client's."""
    if not isinstance(add, Iterable) or isinstance(add, str | Mapping):
        raise BadRequest(f"add takes a list; {_FORM}")
    if len(items := list(islice(add, ADDITIONS_MAX + 1))) > ADDITIONS_MAX:
        raise BadRequest(f"a branch takes {ADDITIONS_MAX} additions at most")
    if not items:
        return [], {}
    await run.objects(timeout)
    share_bytes = _MESSAGE_BYTES_MAX // 2 // len(items)
    parted = [_parted(*_read(run, it), share_bytes) for it in items]
    if (size := sum([len(codec.encode(it)) for it, _ in parted])) > _MESSAGE_BYTES_MAX:
        raise BadRequest(f"without their arrays, the additions take {size} bytes; the limit is {_MESSAGE_BYTES_MAX}")
    answer = await run.session.request(api.CheckAdditions(0, [it for it, _ in parted]), seconds(timeout, run.timeout))
    made, arrays = list[Command](), dict[str, bytes]()
    for command, (asked, large) in zip(answer.commands, parted, strict=True):
        try:
            made.append(_with_arrays(command, run[asked.call.object].spec if command.key else None, large))
        except BadRequest as error:
            raise BadRequest(f"addition {len(made) + 1} of {len(items)}: {error}") from None
        arrays |= {blob.digest: data for blob, data in large.items()}
    return made, arrays


def _parted(step: int, call: api.Call, share_bytes: int) -> tuple[api.Addition, dict[Blob, bytes]]:
    """Large arrays are never sent, as the parent would store them. A long series is checked there by its two ends."""
    args, names = dict(call.args), arguments.bulky(call.args, share_bytes)
    is_series = bool(names) and not call.object and call.command == FOLLOW
    large = {}
    for name in COLUMNS if is_series else names:
        if (array := args.pop(name)).dtype.kind not in "biuf" or array.dtype.itemsize > 8:
            raise BadRequest(f"{name} must be an array of numbers of up to 64 bits, not {array.dtype}")
        blob, data = blobs.describe(name, array)
        large[blob] = bytes(data)
        args |= {name: array[[0, -1]]} if is_series else {}
    call = replace(call, args=codec.decode(arguments.encoded(args)))
    return api.Addition(step, call, [] if is_series else list(large)), large


def _with_arrays(command: Command, spec: ObjectSpec | None, large: dict[Blob, bytes]) -> Command:
    """Does what the gateway would have done with them. `spec` is that of the command's object, if it has one."""
    from livesteer.commands import check_blob  # Few clients need it, and all should start quickly.

    if large and not spec:
        times, values = large
        return replace(command, args={"until": command.args["times"][-1]}, blob=times, more_blobs=(values,))
    for blob, data in large.items():
        assert spec
        flat = np.frombuffer(data, blob.dtype)
        is_rising = bool((flat[:-1] < flat[1:]).all())
        check_blob(spec, command.name, command.args, blob.param, flat.reshape(blob.shape), is_rising)
    return command


def fetch_backup(session: Session, path: Path) -> None:
    """It blocks. The gateways are tried in turn."""
    trouble: Exception | None = None
    for place in [it.place for it in sorted(session.gateways.peers, key=lambda it: not it.ready)]:
        try:
            with closing(http.client.HTTPConnection(place.address)) as connection:
                connection.sock = secure.connect_blocking(place.keys, place.address, 10.0)
                connection.sock.settimeout(_COPYING_S)
                headers = {"Authorization": f"Bearer {session.token}", "Livesteer-Run": session.run_id}
                connection.request("GET", "/api/backup", headers=headers)
                if (response := connection.getresponse()).status != 200:
                    failure = msgspec.json.decode(response.read())
                    raise api.Failure(0, failure["code"], failure["message"]).error()
                with path.open("wb") as file:
                    shutil.copyfileobj(response, file)
                if not response.length:
                    return
                trouble = Unavailable("the gateway's answer was cut short")
        except (OSError, http.client.HTTPException, msgspec.DecodeError, Unavailable) as error:
            trouble = error
    raise Unavailable(f"the run could not be copied to {path.parent}: {trouble}")


def _read(run: Any, item: Any) -> tuple[int, api.Call]:
    match item:
        case (step, (str(name), str(command), *rest)) if len(rest) < 2 and isinstance((*rest, {})[0] or {}, Mapping):
            args = dict((*rest, {})[0] or {})
        case _:
            raise BadRequest(f"{brief(item)} is not an addition; {_FORM}")
    try:
        return _whole("an addition's step", step), _call(run, name or str(args.pop("object", "")), command, args)
    except TypeError as error:
        raise BadRequest(f"the arguments of the added {command} are wrong: {error}") from None


def _call(run: Any, object: str, command: str, args: dict[str, Any]) -> api.Call:
    """An object's own command comes before a monitor of that name, as among its methods."""
    find, spec = run.__getitem__, run[object].spec

    def record(name: str, view: str, args: Any = None, every: Any = None, every_time: Any = None) -> dict[str, Any]:
        return past.record(find, name, (object, view, args), every, every_time)

    def alarm(name: str, view: str, args: Any = None, above: Any = None, below: Any = None, then: Any = None) -> Any:
        return past.alarm(find, name, (object, view, args), above, below, then)

    def follow(parameter: str, times: Any, values: Any) -> dict[str, Any]:
        return forcing.request([it.spec for it in run.known.values()], spec, parameter, times, values)

    def define(name: str, expression: str, unit: str = "") -> dict[str, Any]:
        return {"object": object, "name": name, "expression": expression, "unit": unit}

    def track(name: str, **named: Any) -> dict[str, Any]:
        return tracks.call(spec, name, (), named).args

    makers: dict[str, Any] = {RECORD: record, ALARM: alarm, FOLLOW: follow, DEFINE: define, TRACK: track}
    if command in makers and command not in spec.commands:
        return api.Call("", command, makers[command](**args), spec.incarnation)
    return api.Call(**compound.group(find, [(object, command, args)])["commands"][0])


def _whole(name: str, value: Any) -> int:
    if not isinstance(value, Integral) or isinstance(value, bool) or not 0 <= int(value) < 1 << 62:
        raise BadRequest(f"{name} must be a whole number, 0 or more, not {brief(value)}")
    return int(value)


def _is_finite(value: Any) -> bool:
    return isinstance(value, Real) and not isinstance(value, bool | np.timedelta64) and math.isfinite(value)
