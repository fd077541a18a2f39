"""What the commands that read a reply share: their options, and printing or saving it."""

from __future__ import annotations

from pathlib import Path
from typing import Any

import click

from livesteer.model.errors import Incomplete, UsageError

partial_option = click.option(
    "--allow-partial", is_flag=True, help="Print what arrived, even if some nodes did not answer."
)
out_option = click.option(
    "--out", type=click.Path(dir_okay=False, path_type=Path), help="Write or replace a .npz, .nc or .tif."
)


def check_out(out: Path | None) -> None:
    if out is not None and out.suffix != ".npz":
        from livesteer.client.labelled import SUFFIXES

        if out.suffix.lower() not in SUFFIXES:
            raise UsageError(
                f"--out writes NumPy's .npz, NetCDF (.nc) or GeoTIFF (.tif), not {out.name}; or use --json"
            )


def check_whole(reply: Any, allow_partial: bool) -> None:
    from livesteer.client.display import shortfall
    from livesteer.wire.api import is_short

    if is_short(reply.missing) and not allow_partial:
        raise Incomplete(f"{shortfall(reply)}; --allow-partial prints what arrived")


def present(reply: Any, allow_partial: bool, out: Path | None, as_json: bool) -> None:
    from livesteer.cli import client_output as output

    check_whole(reply, allow_partial)
    if out is not None:
        output.save(reply, out) if out.suffix == ".npz" else reply.save(out, overwrite=True)
    output.print_json(output.reply_fields(reply)) if as_json else output.show_reply(reply)
