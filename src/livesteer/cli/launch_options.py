"""Options that the commands which start processes have in common."""

from __future__ import annotations

import os
import re
import secrets
from collections.abc import Callable
from functools import wraps
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import click
from click.core import ParameterSource

from livesteer.launch.hosts import expand_hosts
from livesteer.model.cluster import STORE_BYTES, Cluster, LogPlace
from livesteer.model.errors import UsageError

COUNT = click.IntRange(min=1)
FOLDER = click.Path(file_okay=False, path_type=Path, resolve_path=True)
FILE = click.Path(exists=True, dir_okay=False, path_type=Path, resolve_path=True)


class Number(click.FloatRange):
    """A range that NaN is not in."""

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        number = super().convert(value, param, ctx)
        return number if number == number else self.fail(f"{value} is not a number", param, ctx)


def _etcd_urls(ctx: click.Context, param: click.Parameter, text: str | None) -> list[str]:
    urls = [url.strip().rstrip("/") for url in text.split(",")] if text else []
    for url in urls:
        if urlsplit(url).scheme not in ("http", "https") or not urlsplit(url).netloc:
            raise click.BadParameter(f"{url!r} is not a URL such as http://HOST:2379")
    return urls


def etcd(command: Callable[..., None]) -> Callable[..., None]:
    """Several options, which reach the command as one LogPlace."""

    @click.option("--etcd", metavar="URL,...", callback=_etcd_urls, help="Keep the log in this existing etcd.")
    @click.option("--etcd-ca", type=FILE, help="The certificate that signed that etcd's.")
    @click.option("--etcd-cert", type=FILE, help="A client certificate for it.")
    @click.option("--etcd-key", type=FILE, help="That certificate's key.")
    @click.option("--etcd-user", help="A user of that etcd, whose password is in LIVESTEER_ETCD_PASSWORD.")
    @wraps(command)
    def with_etcd(etcd: list[str], **given: Any) -> None:
        values = [given.pop(f"etcd_{name}") for name in ("ca", "cert", "key", "user")]
        ca, cert, key, user = (value and str(value) for value in values)
        password = os.environ.get("LIVESTEER_ETCD_PASSWORD") if user else None
        if any(values) and not etcd:
            raise UsageError("credentials are for an existing etcd; name it with --etcd")
        if user and not password:
            raise UsageError("--etcd-user needs the user's password in LIVESTEER_ETCD_PASSWORD")
        command(etcd=LogPlace(etcd, ca_file=ca, cert_file=cert, key_file=key, user=user, password=password), **given)

    return with_etcd


def one_host(ctx: click.Context, param: click.Parameter, text: str | None) -> str | None:
    if text is not None and expand_hosts(text) != [text]:
        raise click.BadParameter(f"{text!r} is not one host")
    return text


def _size(ctx: click.Context, param: click.Parameter, text: str) -> int:
    found = re.fullmatch(r"([0-9]{1,15}(?:\.[0-9]*)?) ?(?:([kmgt])(i?))?b?", text.lower())
    size = found and float(found[1]) * (1024 if found[3] else 1000) ** " kmgt".index(found[2] or " ")
    if not size or not 1e4 <= size <= 1e15:
        raise click.BadParameter(f"{text!r} is not a size from 10kB to 1000TB, such as 500MB or 20GB")
    return int(size)


def is_given(name: str) -> bool:
    return click.get_current_context().get_parameter_source(name) not in (None, ParameterSource.DEFAULT)


def settings_kept(old: Cluster) -> dict[str, Any]:
    """The settings that a moved or restored run keeps: those that the command line doesn't give anew."""
    names = ("budget", "shared_cores", "gather_dir", "store_bytes", "allow_pause", "heartbeat_s", "silence_s")
    return {name: getattr(old, name) for name in names if not is_given(name)}


def budget_id(old: Cluster) -> str:
    """For a resume of `old`."""
    return secrets.token_hex(4) if is_given("budget") else old.budget_id


folder = click.option(
    "--dir", "-d", "folder", type=FOLDER, default="run", envvar="LIVESTEER_DIR", help="The run's folder."
)
budget = click.option(
    "--budget", type=Number(0, 1, min_open=True), default=0.05, help="The share of step time that steering may add."
)
shared_cores = click.option(
    "--shared-cores/--own-cores",
    default=None,
    help="Whether agents take CPU from ranks, and so are charged in full. By default this is worked out.",
)
allow_pause = click.option(
    "--allow-pause/--no-allow-pause", default=False, help="Let steering clients pause the simulation, and step it."
)
gather_dir = click.option(
    "--gather-dir",
    type=click.Path(exists=True, file_okay=False, resolve_path=True),
    callback=lambda context, option, path: path or "",
    help="A shared folder within which clients may have the nodes write gathers.",
)
store_size = click.option(
    "--store-size",
    "store_bytes",
    metavar="SIZE",
    default=f"{STORE_BYTES // 10**9}GB",
    callback=_size,
    help="How much of records each gateway keeps, such as 500MB. The oldest go first.",
)
shm_dir = click.option("--shm-dir", type=FOLDER, default="/dev/shm", help="Each node's shared memory.")


data = click.option("--data", type=FOLDER, help="The --data of the gateway or the log's members, if they had one.")
