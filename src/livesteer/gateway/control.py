"""The bodies of the commands that force a parameter and pause the run."""

from __future__ import annotations

from msgspec.structs import asdict

from livesteer.gateway.blob_store import BlobStore
from livesteer.gateway.run_state import RunState
from livesteer.model import series
from livesteer.model.entries import FOLLOW, PAUSE, PLAN_POINTS_MAX, Blob, Command
from livesteer.model.errors import BadRequest
from livesteer.wire import api


def follow(
    run_state: RunState, store: BlobStore, asked: api.Follow, incarnation: int | None, uploads: list[Blob]
) -> Command:
    """Its one part is the `set` that the ranks repeat with each new value."""
    spec = run_state.spec(asked.object)
    spec.check_incarnation(incarnation)
    param = series.followable(spec, name := asked.parameter)
    if run_state.vitals.untimed:
        raise BadRequest(series.NEEDS_TIME)
    given = {"times": asked.times, "values": asked.values}
    for blob in uploads:
        if given.get(blob.param, "") is not None or blob.dtype != "<f8" or blob.shape[1:]:
            raise BadRequest("a series uploads only its times and its values, each once and as a row of float64")
        if blob.shape[0] > PLAN_POINTS_MAX:
            raise BadRequest(f"a series has {PLAN_POINTS_MAX} points at most")
        given[blob.param] = store.read(blob)
    times, values = series.checked(name, param, *given.values())
    columns = {"times": times, "values": values}
    inline = {label: it.tolist() for label, it in columns.items() if getattr(asked, label) is not None}
    if "times" not in inline:  # The log must know when the forcing is over, and can't read an upload.
        inline["until"] = float(times[-1])
    units = {name: param.unit} if param.unit else {}
    first = Command(spec.key, "set", {name: float(values[0])}, effects=spec.effects, builtin=True, units=units)
    return Command("", FOLLOW, inline, parts=(first,), blob=next(iter(uploads), None), more_blobs=tuple(uploads[1:]))


def pausing(run_state: RunState, kind: str, asked: api.Pause | api.Advance | api.Proceed) -> Command:
    if not run_state.may_pause:
        raise BadRequest("this run never waits; to let it be paused, give --allow-pause to `livesteer run` or `init`")
    return Command("", kind, asdict(asked) | ({"attempt": run_state.attempt} if kind == PAUSE else {}))
