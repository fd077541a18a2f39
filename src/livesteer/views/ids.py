"""Queries by id. Every node says which of the ids it holds, whatever the region, so one that names no point shows."""

from __future__ import annotations

from collections.abc import Iterable
from typing import Any

import numpy as np

from livesteer.model.errors import BadRequest
from livesteer.model.params import lacks_ids
from livesteer.model.pieces import PointsPieces
from livesteer.model.spec import ObjectSpec, Param

IDS = Param(type="array", nullable=True, doc="Only the points with these ids.")
ALLOW_UNKNOWN = Param(False, type="bool", doc="Answer even if some ids name no point, and list them in unknown_ids.")


def choose(pieces: PointsPieces, args: dict[str, Any]) -> tuple[list[np.ndarray], bytes]:
    """For each part, True for its own points that have one of the ids; and all such ids, to send up."""
    masks = [~part.rows.ghost for part in pieces.parts]
    if args.get("ids") is None:
        return masks, b""
    held = []
    for part, mask in zip(pieces.parts, masks, strict=True):
        part.rows.check_ids(pieces.spec.name)
        mask &= np.isin(part.rows.ids, args["ids"])
        held.append(part.rows.ids[mask].tobytes())
    return masks, b"".join(held)


def account(spec: ObjectSpec, args: dict[str, Any], held: Iterable[bytes], whole: bool) -> dict[str, Any]:
    """Refuses ids that no node holds, or gives the result that lists them. A silent node may hold any of them."""
    if args.get("ids") is None or not whole:
        return {}
    unknown = _without(np.sort(args["ids"]), np.sort(np.frombuffer(b"".join(held), np.int64)))
    if args["allow_unknown"]:
        return {"unknown_ids": unknown}
    if len(unknown):
        raise BadRequest(f"{lacks_ids(spec.name, unknown)}; to ask about the others, pass allow_unknown=True")
    return {}


def _without(asked: np.ndarray, held: np.ndarray) -> np.ndarray:
    """As `np.setdiff1d` of sorted arrays. That hashes, and holds a gateway for over 100 ms at the limit of ids."""
    lacking = asked[held.searchsorted(asked, "left") == held.searchsorted(asked, "right")]
    return np.delete(lacking, np.flatnonzero(lacking[1:] == lacking[:-1]))
