"""How separately started machines find each other.

The machine with rank 0 listens at the coordinator's address. Each other machine dials it until it answers, says where
its own ranks listen, and waits for the whole table. That is one connection a machine, and only at the start.
"""

from __future__ import annotations

import hashlib
import json
import os
import secrets
import socket
import sys
import time
from contextlib import ExitStack
from typing import Any

from saltmarsh.comm.sockets import Address, TokenListener, dial
from saltmarsh.errors import SaltmarshError
from saltmarsh.options import Options, flag

WAIT_S = 1800
LINE_BYTES_MAX = 8 << 20
_SHARED = ("ranks", "steps", "placement", "move_fraction", "upheaval_every", "upheaval_fraction", "upheaval_regrids")
_SHARED_MODES = ("steering", "resume", "alternate", "turn", "checkpoint_every")


def link_token(options: Options) -> bytes:
    """The 32 bytes that open every link: random on one machine, from SALTMARSH_TOKEN on several."""
    if not options.coordinator:
        return secrets.token_bytes(32)
    secret = os.environ.get("SALTMARSH_TOKEN", "").strip()
    if not secret:
        raise SaltmarshError("--coordinator needs a secret: set SALTMARSH_TOKEN to the same value on every machine")
    return hashlib.sha256(secret.encode()).digest()


def listen(host: str, port: int) -> socket.socket:
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    try:
        return socket.create_server((host, port), family=family, backlog=4096)
    except OSError as error:
        raise SaltmarshError(f"can't listen on {host}:{port}: {error}; choose another address or port") from None


def meet(options: Options, ports: list[int], token: bytes) -> list[Address]:
    """Return the address of every rank, given the ports on which this machine's ranks listen."""
    host = options.advertise or (socket.gethostname() if options.listen in ("0.0.0.0", "::") else options.listen)
    here = [(host, port) for port in ports]
    if len(here) == options.ranks:
        return here
    name, _, port = (options.coordinator or "").rpartition(":")
    if not name or not port.isdecimal() or not 0 < int(port) < 65536:
        raise SaltmarshError(f"--coordinator must be HOST:PORT, not {options.coordinator!r}")
    if options.first_rank == 0:
        return _coordinate(options, int(port), here, token)
    return _join(options, (name.strip("[]"), int(port)), here, token)


def _settings(options: Options) -> dict[str, Any]:
    shared = {name: getattr(options, name) for name in _SHARED + _SHARED_MODES}
    shared |= {"upheaval_at": sorted(options.upheaval_at), "checkpoint_dir": "set" if options.checkpoint_dir else None}
    return options.problem | shared


def _say(connection: socket.socket, message: dict[str, Any]) -> None:
    connection.sendall(json.dumps(message).encode() + b"\n")


def _hear(connection: socket.socket, timeout_s: float) -> dict[str, Any]:
    connection.settimeout(timeout_s)
    with connection.makefile("rb") as stream:
        return json.loads(stream.readline(LINE_BYTES_MAX))


def _objection(options: Options, ranks: range, settings: dict[str, Any], table: dict[int, Address]) -> str | None:
    for name, value in _settings(options).items():
        if settings.get(name) != value:
            return f"{flag(name)} is {settings.get(name)} here and {value} on the machine with rank 0; make them equal"
    if taken := [rank for rank in ranks if rank in table]:
        return f"another machine has started rank {taken[0]}; check --first-rank and --local-ranks"
    return None


def _coordinate(options: Options, port: int, here: list[Address], token: bytes) -> list[Address]:
    table = dict(enumerate(here))
    machines = []
    deadline = time.monotonic() + WAIT_S
    with ExitStack() as stack:
        listener = TokenListener(listen(options.listen, port), token)
        stack.callback(listener.close)
        while len(table) < options.ranks:
            if not (caller := listener.admit(timeout_s=15)):
                missing = [rank for rank in range(options.ranks) if rank not in table]
                waiting = f"{len(missing)} ranks have not been started, among them {missing[:8]}"
                if time.monotonic() > deadline:
                    raise SaltmarshError(f"gave up after {WAIT_S} s: {waiting}")
                print(f"saltmarsh: {waiting}", file=sys.stderr, flush=True)
                continue
            first, connection = caller
            stack.enter_context(connection)
            try:
                hello = _hear(connection, 30)
                ranks = range(first, first + len(hello["addresses"]))
                if objection := _objection(options, ranks, hello["settings"], table):
                    _say(connection, {"error": objection})
                    continue
            except (OSError, ValueError):
                continue  # it went away while it spoke, and may come again
            table.update(zip(ranks, map(tuple, hello["addresses"]), strict=True))
            machines.append(connection)
        addresses = [table[rank] for rank in range(options.ranks)]
        try:
            for connection in machines:
                _say(connection, {"addresses": addresses})
        except OSError as error:
            raise SaltmarshError(f"a machine left before the run began ({error}); start them all again") from None
    return addresses


def _join(options: Options, coordinator: Address, here: list[Address], token: bytes) -> list[Address]:
    deadline = time.monotonic() + WAIT_S
    while True:
        try:
            connection = dial(coordinator, token, options.first_rank)
            break
        except OSError as error:
            if time.monotonic() > deadline:
                raise SaltmarshError(f"no coordinator at {options.coordinator} after {WAIT_S} s: {error}") from None
            time.sleep(0.5)
    try:
        with connection:
            _say(connection, {"addresses": here, "settings": _settings(options)})
            answer = _hear(connection, WAIT_S + 60)
    except (OSError, ValueError):
        raise SaltmarshError(
            f"the coordinator at {options.coordinator} hung up: it has ended, or its SALTMARSH_TOKEN is different"
        ) from None
    if "error" in answer:
        raise SaltmarshError(answer["error"])
    return [(host, port) for host, port in answer["addresses"]]
