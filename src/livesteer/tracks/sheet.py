"""A whole track at one step, as a gateway holds it, stores it and cuts it into replies."""

from __future__ import annotations

import math
import re
import zlib
from typing import Any

from msgspec import Struct

from livesteer.model.errors import BadRequest
from livesteer.model.monitors import Monitor
from livesteer.tracks.snapshot import Account
from livesteer.tracks.tiles import Tiles
from livesteer.views.window import AXES, outside_of
from livesteer.wire import api, codec

REPLY_SAMPLES_MAX = 1 << 18


class Sheet(Struct, eq=False):
    order: Monitor
    attempt: int
    account: Account
    tiles: Tiles
    missing: list[api.Gap] = []
    ended: bool = False  # The run has.
    steps_behind: int = 0  # So many are owed after its last, since it was stopped or is an early copy.
    lacks: int = 0  # The index of the first confirmed command that came after its last step, in a run that is over.

    @property
    def is_final(self) -> bool:
        return self.ended or self.order.closed_step is not None

    @classmethod
    def unpack(cls, data: bytes) -> Sheet:
        """From a gateway's copy of format 4."""
        order, attempt, account, ended, part = codec.decoder(tuple[Monitor, int, Account, bool, bytes]).decode(data)
        tiles = Tiles(order.args["how"], order.args["shape"])
        tiles.merge(zlib.decompress(part))
        return cls(order, attempt, account, tiles, [], ended)

    def reply(self, id: int, first_row: int, stride: int) -> api.Reply:
        """As many rows as a reply may hold. With a `stride`, each sample stands for a square of that side."""
        args, account = self.order.args, self.account
        rows, columns = [count // stride for count in args["shape"]]
        if not (columns and first_row < rows):
            raise BadRequest(f"with a stride of {stride}, the track has {rows} rows and {columns} columns")
        end_row = min(first_row + REPLY_SAMPLES_MAX // columns, rows)
        chosen = [slice(a * stride + stride // 2, b * stride, stride) for a, b in ((first_row, end_row), (0, columns))]
        result: dict[str, Any] = self.tiles.picture(*chosen)
        mask = result.pop("mask")
        if type(args["region"]) is dict:
            mask |= outside_of(
                args["extent"], args["shape"], args["region"], args["offset"] or 0.0, AXES[args["axis"]], chosen
            )
        if mask.any():
            for values in result.values():
                values[mask] = math.nan
            result["mask"] = mask
        left, bottom, right, top = args["extent"]
        right -= (right - left) * (args["shape"][1] % stride / args["shape"][1])
        top -= (top - bottom) * (args["shape"][0] % stride / args["shape"][0])
        result |= {name: args[name] for name in ("name", "object", "field", "how", "unit", "space")}
        if "float32" in args:
            result["float32"] = True
        if args["how"] == "duration":  # A unit such as "hours since 2024-01-01" would make it a date.
            result["unit"] = re.split(r"(?i)\s+since\s", args["unit"])[0]
        result |= {name: args[name] for name in ("axis", "offset") if args["offset"] is not None}
        missed, lacking = account.missed + account.failed, []
        problems = [account.problem] * bool(missed)
        if missed:
            lacking.append(api.Gap(None, [], f"{missed} of the track's steps: {account.problem}"))
        if self.steps_behind:
            problems.append(self.order.problem or "this is the last copy that was kept")
            reason = f"the steps after {account.step}: {problems[-1]}"
            lacking.append(api.Gap(None, [], reason, is_asked_for=not self.order.problem))
        if self.lacks:
            problems.append(f"it lacks the confirmed command {self.lacks}")
            lacking.append(api.Gap(None, [], f"the confirmed command {self.lacks}", is_asked_for=True))
        result |= {
            "extent": [left, bottom, right, top],
            "shape": [rows, columns],
            "rows": [first_row, end_row],
            "order": self.order.index,
            "since_step": self.order.step,
            "steps_missed": missed + self.steps_behind,
            "problem": "; and ".join(problems),
            "forgotten": self.order.ended_step is not None,
        }
        time = math.nan if account.time is None else account.time
        missing = self.missing + lacking
        return api.Reply(id, self.attempt, account.step, time, account.index, result, missing, self.ended)
