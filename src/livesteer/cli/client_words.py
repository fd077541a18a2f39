"""Reads the words of a command line as the arguments of a view or command. What could mean two things is refused."""

from __future__ import annotations

import re
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from livesteer.model.errors import BadRequest

if TYPE_CHECKING:
    from livesteer.model.spec import Param

_OWN = "\0"  # marks where one of the shell's own options stood, since no real word can hold it
_NAME = re.compile(r"[^\W\d][\w.]*")
_PATHS = ("dir", "connect", "ca", "token_file", "out")


class FreeCommand(click.Command):
    """A command whose words are the simulation's, unless they are exactly one of its own options.

    Click by itself would look inside -3h and -1d12 for the options -h and -d.
    """

    def parse_args(self, ctx: click.Context, args: list[str]) -> list[str]:
        options = [it for it in self.get_params(ctx) if isinstance(it, click.Option)]
        takes_value = {name: not it.is_flag for it in options for name in (*it.opts, *it.secondary_opts)}
        own: list[str] = []
        free: list[str] = []
        words = iter(args)
        for word in words:
            name = word.partition("=")[0] if word.startswith("--") else word
            if word == "--":
                free += words
            elif name in takes_value and not (word == "-h" and free and _is_bare_name(free[-1])):
                own.append(word)
                if takes_value[name] and name == word:
                    if (value := next(words, None)) is None:
                        raise click.UsageError(f"Option {name!r} requires an argument.", ctx)
                    own.append(value)
                free += [_OWN + name] * (len(free) >= 2)
            elif takes_value.get(word[:2]):
                raise click.UsageError(f"{word!r} is unclear; write {word[:2]} {word[2:]}, or NAME={word}", ctx)
            else:
                free.append(word)
        return super().parse_args(ctx, [*own, "--", *free])


def typed(words: Iterable[str]) -> list[str]:
    """Without the marks of the shell's own options."""
    return [word for word in words if not word.startswith(_OWN)]


def parse_arguments(words: Iterable[str], params: Mapping[str, Param], pairs: bool = False) -> dict[str, Any]:
    """Values in the declared order, and NAME=VALUE or --NAME VALUE in any order. With `pairs`, NAME VALUE too."""
    texts: dict[str, str] = {}
    unnamed: list[str] = []
    rest, own = list(words), []
    while rest:
        word = rest.pop(0)
        name, equals, text = word.removeprefix("--").partition("=")
        name = name if name in params else name.replace("-", "_")
        if word.startswith(_OWN):
            own.append(word.removeprefix(_OWN))
            continue
        if not (
            word.startswith("--")
            or (equals and (name in params or (_NAME.fullmatch(name) and not text.startswith("="))))
            or (pairs and word in params)
        ):
            unnamed.append(word)
            continue
        if name not in params:
            raise BadRequest(
                f"there is no argument or option {name!r}; the arguments are {', '.join(params) or 'none'}"
            )
        if name in texts:
            raise BadRequest(f"{name} was given twice")
        texts[name] = text if equals else _take_value(word, name, params[name], rest)
    free = [name for name in params if name not in texts]
    if len(unnamed) > len(free):
        raise BadRequest(f"{unnamed[len(free)]!r} is one value too many; write a list with commas, as in at=10,20")
    for name, word in zip(free, unnamed[:-1] if pairs else (), strict=False):
        if (
            _NAME.fullmatch(word.replace("-", "_"))
            and params[name].type in ("str", "region")
            and word not in params[name].choices
        ):
            raise BadRequest(
                f"there is no parameter {word!r}; they are {', '.join(params)}. If it is a value, write {name}={word}"
            )
    texts |= zip(free, unnamed, strict=False)
    for option in own:
        _check_unshared(option, {name: param for name, param in params.items() if name not in texts})
    return {name: _value(text, params[name]) for name, text in texts.items()}


def _is_bare_name(word: str) -> bool:
    return word.startswith("--") and "=" not in word


def _take_value(word: str, name: str, param: Param, rest: list[str]) -> str:
    """Of a name that stands by itself."""
    is_flag = param.type == "bool" and word.startswith("--")
    if not rest or rest[0].startswith(("--", _OWN)) or (is_flag and "=" in rest[0]):
        if is_flag:
            return "true"
        raise BadRequest(f"{word} needs a value; write {name}=VALUE")
    if is_flag and rest[0].lower() not in ("true", "false"):
        raise BadRequest(f"{word} {rest[0]} is unclear; write {name}=true or {name}=false")
    return rest.pop(0).lower() if is_flag else rest.pop(0)


def _check_unshared(option: str, unset: Mapping[str, Param]) -> None:
    name = option.removeprefix("--").replace("-", "_")
    if name in unset and (name not in _PATHS or unset[name].type == "str"):
        raise BadRequest(
            f"{option} could be the simulation's argument or this program's option; write {name}=VALUE for the "
            f"argument, or put {option} before the object's name"
        )


def as_call(args: dict[str, Any], params: Mapping[str, Param]) -> tuple[list[Any], dict[str, Any]]:
    """Positional and named arguments for the client, which would take some names for its own options."""
    if args.keys().isdisjoint(("timeout", "allow_partial", "last_kept", "every")):
        return [], args
    return [args.get(name, param.default) for name, param in params.items()], {}


def _value(text: str, param: Param) -> Any:
    from livesteer.client.arguments import from_text

    if param.type in ("array", "float") and text.startswith("@"):  # The value of a `write` may be either.
        return _load_array(Path(text[1:]))
    value = from_text(text, param)
    if param.type == "array" and isinstance(value, str):
        raise BadRequest(f"{text!r} is not an array; write numbers with commas between, or @FILE.npy")
    return [value] if param.type == "array" and isinstance(value, int | float) else value


def _load_array(path: Path) -> Any:
    import numpy as np

    try:
        return np.lib.format.open_memmap(path.expanduser(), "r")
    except (OSError, ValueError) as error:
        raise BadRequest(f"cannot read {path} as an array saved by numpy.save: {error}") from None
