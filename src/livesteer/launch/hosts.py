"""Lists of hosts and of cores, written as Slurm writes them: `login1,c[001-032,040]` and `0,4-7`."""

from __future__ import annotations

import itertools
import math
import re
from collections import Counter

from livesteer.model.errors import UsageError

COUNT_MAX = 65_536
_ITEM = re.compile(r"(?:\[[^\]]*\]|[^,\s])+")
_REMARK = re.compile(r"#.*|\s[\w-]+\s*=\s*\S+")  # a comment, or a setting such as Open MPI's slots=4
_SLOTS = re.compile(r":\d+(:\S*)?(?![^,\s])|/[\d,*-]+(\+|(?!\S))")  # MPICH's c1:4, and PBS's c1/0*4+c2/0*4
_HOST = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,62}")


def expand_numbers(text: str) -> list[str]:
    """`08-10,3` is 08, 09, 10 and 3."""
    numbers: list[str] = []
    for span in text.split(","):
        match = re.fullmatch(r"([0-9]{1,9})(?:-([0-9]{1,9}))?", span.strip())
        if not match or int(match[1]) > int(match[2] or match[1]):
            raise UsageError(f"{span!r} is not a number or a rising range such as 4-7")
        values = range(int(match[1]), int(match[2] or match[1]) + 1)
        _check_count(len(numbers) + len(values))
        numbers += [str(value).zfill(len(match[1])) for value in values]
    return numbers


def expand_hosts(text: str, *, distinct: bool = False) -> list[str]:
    """Hosts are separated by commas or white space, and keep their order."""
    hosts: list[str] = []
    for item in _ITEM.findall(text):
        pieces = re.split(r"\[([^\]]*)\]", item)
        choices = [expand_numbers(piece) if place % 2 else [piece] for place, piece in enumerate(pieces)]
        _check_count(len(hosts) + math.prod(map(len, choices)))
        hosts += map("".join, itertools.product(*choices))
    if not hosts:
        raise UsageError("the list of hosts is empty")
    for host, count in Counter(hosts).items():
        if not _HOST.fullmatch(host):
            raise UsageError(f"{host!r} is not a host name or an IPv4 address; write a list such as login1,c[001-032]")
        if distinct and count > 1:
            raise UsageError(f"{host} is in the list {count} times; name each node once")
    return hosts


def hosts_in_machine_file(text: str) -> list[str]:
    """Each host once, from a file of MPI's or a scheduler's. What it says about slots is passed over."""
    lines = dict.fromkeys(map(_hosts_on_line, text.splitlines()))
    return list(dict.fromkeys(expand_hosts("\n".join(lines))))


def addresses_in(text: str) -> dict[str, str]:
    """From lines that each hold a host's name and its address."""
    addresses = {}
    for words in filter(None, map(str.split, text.splitlines())):
        if len(words) != 2 or not all(map(_HOST.fullmatch, words)):
            raise UsageError(f"{' '.join(words)!r} is not a name followed by a host name or an IPv4 address")
        addresses[words[0]] = words[1]
    return addresses


def _hosts_on_line(line: str) -> str:
    words = _SLOTS.sub(" ", _REMARK.sub("", line)).split()
    if len(words) > 1 and words[1].isdigit() and not words[0].rstrip(",").isdigit():
        # LSF writes a count after each host. Grid Engine writes one host, its count, its queue and its cores.
        words = words[::2] if all(map(str.isdigit, words[1::2])) else words[:1]
    return " ".join(words)


def _check_count(count: int) -> None:
    if count > COUNT_MAX:
        raise UsageError(f"the list has more than {COUNT_MAX} members")
