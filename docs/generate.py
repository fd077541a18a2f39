"""Writes the pages in docs/reference from the code. Run `python docs/generate.py` after changing what they show."""

from __future__ import annotations

import inspect
import re
import tomllib
from collections.abc import Iterable, Iterator
from pathlib import Path
from pkgutil import resolve_name
from typing import Any, get_args
from unittest.mock import MagicMock, patch

import click

import livesteer.cli
import saltmarsh.cli
from livesteer.client.declared import describe_param
from livesteer.front import http, metrics, routes, server
from livesteer.model.kinds import TRAITS, code_at
from livesteer.views import builtin_views
from livesteer.wire import api

DOCS = Path(__file__).parent

# The public names, each with its public members. These classes have other members, which only the library calls.
PUBLIC = {
    "In a client": {
        "livesteer:connect": "",
        "livesteer.client.blocking:Run": "objects status set_budget query_all command_all schedule schedules cancel "
        "history outcome record series recorded alarm alarms tracked orders active forget pause advance "
        "proceed save checkpoints branch kept",
        "livesteer.client.blocking:Object": "query subscribe command define track tracked kept follow tiles gather "
        "stream",
        "livesteer:WhatIf": "start",
        "livesteer.client.blocking:Ticket": "index wait settle withdraw",
        "livesteer.client.reply:Reply": "mask to_xarray save contours",
        "livesteer.client.kept:Kept": "query",
        "livesteer:open": "",
        "livesteer.ended:Ended": "close",
        "livesteer.client.past:Series": "to_xarray save",
        "livesteer.bulk:Gathered": "patch edges save to_xarray to_vtkhdf to_yt",
        "livesteer.bulk:open_gather": "",
        "livesteer.model.entries:Outcome": "",
        "livesteer.model.shortfall:Shortfall": "",
        "livesteer.wire.api:Status": "",
    },
    "In a solver": {
        "livesteer:attach": "",
        "livesteer:Steering": "mesh unstructured points parameters delete react on_access end_step agree looking "
        "apply publish checkpoint saved close log_format empty share writing release",
        "livesteer:Mesh": "set_layout set_bounds edit editing command request view",
        "livesteer:Unstructured": "set_topology",
        "livesteer:Points": "set_rows",
        "livesteer:Field": "",
        "livesteer:Param": "",
        "livesteer:Region": "parse load contains",
        "livesteer:View": "evaluate merge finish",
    },
}
INNER_FIELDS = {"proof", "key", "uploads", "acked", "untyped", "withdraws"}  # Only Livesteer's own clients send these.


def one_line(text: str | None) -> str:
    return " ".join((text or "").split())


def quoted(names: Iterable[str]) -> str:
    return ", ".join(f"`{name}`" for name in names)


def table(headings: str, rows: Iterable[Iterable[str]]) -> str:
    lines = [" | ".join(cell.replace("|", r"\|") for cell in row) for row in rows]
    return "\n".join(f"| {line} |" for line in (headings, re.sub(r"[^|]+", "---", headings), *lines))


def signature(name: str, function: Any) -> str:
    """How a function is called, without its annotations. A property is shown by its name alone."""
    if isinstance(function, property):
        return f"`{name}`"
    parameters = inspect.signature(function).parameters.values()
    bare = [it.replace(annotation=it.empty) for it in parameters if it.name != "self"]
    return re.sub(r"<class '(.*?)'>", r"\1", f"`{name}{inspect.Signature(bare)}`")


def python_page() -> Iterator[str]:
    yield "# Python"
    yield "`livesteer.aio` has the client's calls, awaited. All solver objects have `command`, `request` and `view`."
    for heading, names in PUBLIC.items():
        yield f"## {heading}"
        for path, members in names.items():
            found = resolve_name(path)
            yield f"### {found.__name__}"
            if inspect.isfunction(found) or found in (livesteer.Field, livesteer.Param):
                yield signature(path.replace(":", "."), found)
            elif fields := getattr(found, "__struct_fields__", None) or getattr(found, "__dataclass_fields__", None):
                yield f"It has {quoted(it for it in fields if it[0] != '_' and it != 'id')}."
            yield inspect.cleandoc(found.__doc__ or "")
            calls = {name: getattr(found, name) for name in members.split()}
            yield "\n".join(f"- {signature(name, it)}: {one_line(it.__doc__)}" for name, it in calls.items())


def views_page() -> Iterator[str]:
    yield "# Built-in views and commands"
    yield "Arguments in brackets are optional. [Views and commands](../concepts/views.md) explains the results."
    notes: dict[tuple[str, str], None] = {}
    for kind, traits in TRAITS.items():
        calls = [(name, view.params, view.doc) for name, view in builtin_views(kind).items()]
        if traits.commands:
            calls += [(name, *it) for name, it in code_at(traits.commands).declared().items()]
        rows = []
        for name, declared, doc in calls:
            params = {key: it for key, it in declared.items() if key != "packed"}  # Only the clients' code sets it.
            rows.append((f"`{name}({', '.join(map(describe_param, params, params.values()))})`", one_line(doc)))
            notes |= {(f"`{key}`", it.doc): None for key, it in params.items() if it.doc}
        yield f"## {kind.capitalize()}"
        yield table("Call | What it gives or does", rows)
    yield "## Arguments"
    yield table("Argument | Meaning", sorted(notes))


def option_row(option: click.Option) -> tuple[str, str]:
    name = " / ".join(filter(None, (", ".join(option.opts), ", ".join(option.secondary_opts))))
    text = one_line(option.help)
    if choices := getattr(option.type, "choices", None):
        name += " " + "|".join(choices)
    elif not option.is_flag:
        name += " " + (option.metavar or option.type.name.split()[0].upper())
    if not option.is_flag and option.default and isinstance(option.default, int | float | str | Path):
        text += f" [default: {option.default}]"
    elif option.secondary_opts and isinstance(option.default, bool):
        text += f" [default: {(option.opts if option.default else option.secondary_opts)[0]}]"
    return f"`{name}`", text


def commands_of(name: str, command: click.Command) -> Iterator[tuple[str, click.Command]]:
    if isinstance(command, click.Group):
        context = click.Context(command)
        for word in command.list_commands(context):
            yield from commands_of(f"{name} {word}", command.get_command(context, word))
    else:
        yield name, command


def command_line_page() -> Iterator[str]:
    yield "# Command line"
    yield "Every command has `--help`. An option that several commands share is explained where it first appears."
    explained: set[tuple[str, str]] = set()
    for name, command in (*commands_of("livesteer", livesteer.cli.main), ("saltmarsh", saltmarsh.cli.main)):
        yield f"## {name}"
        if arguments := command.collect_usage_pieces(click.Context(command))[1:]:
            yield f"`{name} {' '.join(arguments)}`"
        for paragraph in inspect.cleandoc(command.help or "").split("\n\n"):
            yield f"```{paragraph[1:]}\n```" if paragraph.startswith("\b") else one_line(paragraph)
        rows = [option_row(it) for it in command.params if isinstance(it, click.Option) and not it.hidden]
        yield "\n".join(f"- {option}: {text}" for option, text in rows if (option, text) not in explained)
        if shared := [re.search(r"--[\w-]+", row[0])[0] for row in rows if row in explained]:
            yield f"Shared options: {quoted(shared)}."
        explained.update(rows)


def route_rows() -> Iterator[tuple[str, str, str]]:
    with patch.object(server, "Connections"), patch.object(server, "BulkFront"):  # Only the routes are wanted.
        front = server.Front(MagicMock(), "", "")
    methods: dict[tuple[str, Any], list[str]] = {}
    for route in front._runner.app.router.routes():
        path = route.resource.canonical
        if kinds := re.search(r"<kind>(.*?)\)", str(route.get_info().get("pattern"))):
            path = "`, `".join(path.format(kind=kind) for kind in kinds[1].split("|"))
        if route.method != "HEAD" and not path.startswith("/api/console"):
            methods.setdefault((path, route.handler), []).append(route.method)
    for (path, handler), verbs in methods.items():
        known = vars(http) | handler.__globals__
        options = next((known[it].__struct_fields__ for it in handler.__code__.co_names if it.endswith("Options")), ())
        shown = "A command's" if options == routes.CommandOptions.__struct_fields__ else quoted(options[1:])
        yield f"{' or '.join(verbs)} `{path}`", one_line(handler.__doc__), shown


def http_page() -> Iterator[str]:
    yield "# HTTP"
    yield "[Using HTTP and WebSocket](../how-to/http.md) has examples, and explains the options."
    yield "## Routes"
    yield (
        f"Routes take a `timeout`, which is {http.Options().timeout:g} s by default and {api.TIMEOUT_S_MAX:g} at most. "
        f"A command's options are {quoted(routes.CommandOptions.__struct_fields__[1:])}. "
        "The routes under `/api/console` are the console's own, and may change."
    )
    yield table("Route | What it does | Options", route_rows())
    yield "## Errors"
    statuses = sorted(set(http.STATUSES.values()))
    codes = [(str(status), quoted(code for code, it in http.STATUSES.items() if it == status)) for status in statuses]
    yield table("Status | `code`", codes)
    yield "## WebSocket requests"
    requests = {it.__struct_config__.tag: it.__struct_fields__ for it in get_args(api.Request) if it is not api.Echo}
    rows = [(f"`{tag}`", quoted(it for it in requests[tag] if it not in INNER_FIELDS)) for tag in sorted(requests)]
    yield table("`type` | Fields", rows)
    yield "## Metrics"
    families = metrics._Figures(MagicMock()).collect()
    yield table("Metric | Meaning", [(f"`{it.name}`", it.documentation) for it in families])


def value_of(placeholder: re.Match[str]) -> str:
    """The number that a placeholder in limits.toml names."""
    path, key = placeholder.groups()
    value = resolve_name(f"livesteer.{path}")
    if key:
        value = value[key] if isinstance(value, dict) else getattr(value(), key)
    if "bytes" in placeholder[0].lower():
        for unit, size in (("GiB", 1 << 30), ("MiB", 1 << 20), ("KiB", 1 << 10)):
            if value % size == 0:
                return f"{value // size} {unit}"
    return f"{value:,.10g}"


def limits_page() -> Iterator[str]:
    yield "# Settings and limits"
    yield "A run's other settings are the options of [`livesteer init`](command-line.md#livesteer-init)."
    for heading, rows in tomllib.loads((DOCS / "limits.toml").read_text("utf-8")).items():
        yield f"## {heading}"
        filled = [(name, re.sub(r"{([\w.:]+)(?:\[(\w+)])?}", value_of, text)) for name, text in rows.items()]
        yield table("Variable | Meaning" if heading == "Environment" else "What | Limit", filled)


def pages() -> dict[Path, str]:
    """The text of each page of the reference, by its path."""
    texts = {}
    for page in (python_page, views_page, command_line_page, http_page, limits_page):
        name = page.__name__.removesuffix("_page").replace("_", "-")
        blocks = ["<!-- docs/generate.py writes this page from the code. -->", *filter(None, page())]
        texts[DOCS / "reference" / f"{name}.md"] = "\n\n".join(blocks) + "\n"
    return texts


if __name__ == "__main__":
    for file, text in pages().items():
        file.write_text(text, "utf-8")
