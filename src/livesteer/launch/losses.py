"""Which of a run's hosts are lost.

1. A host is *silent* if its kernel, which had answered, no longer does. A refused connection is an answer, so
   a free port is tried too: a frozen listener's queue fills, and the kernel then ignores callers there.
2. It is *empty* if its roles no longer answer, or a spare's never do. A gateway may only be reading a long log, so
   that takes much longer to lose a host.
3. While a simulation runs, a node is lost only if it is silent, and a gateway has heard neither it nor any step for
   long enough. That is brief if the steps stopped as it fell silent, and a spare can take its place. Otherwise it
   is far longer than the run's steps take. With no spare, the gateway must hear other ranks stand still.
   With no status, a silent node only gives up its other roles, so that one
   can be had. Steps that the folder's pulse shows count too, and while that beats for unheard ranks, nothing is brief.
4. No restart comes until a gateway hears every node's agent, or that node has been replaced.
5. While no spare answers, silence takes as long as emptiness. Haste gains nothing, and this host may be cut off.

Time is counted in rounds, so that a pause of this process makes no host seem lost.
"""

from __future__ import annotations

import asyncio
import socket
from enum import Enum, auto
from typing import TYPE_CHECKING, TypeGuard

from livesteer.launch import topology
from livesteer.launch.pulse import Pulse
from livesteer.model.cluster import Cluster, split_address

if TYPE_CHECKING:
    from livesteer.wire.api import Status

LOST_S_DEFAULT = 5.0
ROUND_S = 0.5  # also the wait for each answer
EMPTY_FACTOR = 12
PATIENT_STEPS = 200  # a run that has shown that it can do without a node's answers may pause for so many steps' time
STEPPING = ("running", "paused")  # the states of a simulation that works
_HALTED, _UNHEARD = ("stalled", "dead", "ended"), ("waiting", "unreachable")
_STILL_S = 2.0  # for which the status must show no step, since a gateway that has just started has yet to hear one


class Answer(Enum):
    ACCEPTED = auto()
    REFUSED = auto()
    NONE = auto()


class Prober:
    """It looks each name up once, so that it neither loads the name server nor depends on it."""

    def __init__(self) -> None:
        self._numeric: dict[str, str] = {}

    async def ask(self, host: str, port: int) -> Answer:
        loop = asyncio.get_running_loop()
        try:
            if host not in self._numeric:
                self._numeric[host] = str((await loop.getaddrinfo(host, port, type=socket.SOCK_STREAM))[0][4][0])
            async with asyncio.timeout(ROUND_S):
                transport, _ = await loop.create_connection(asyncio.Protocol, self._numeric[host], port)
        except ConnectionRefusedError:
            return Answer.REFUSED
        except OSError:
            return Answer.NONE
        transport.abort()
        return Answer.ACCEPTED


def _listeners(cluster: Cluster) -> dict[str, tuple[str, int]]:
    hosts = topology.hosts_by_kind(cluster)
    slots = [(host, kind, index) for kind in ("station", "gateway") for index, host in enumerate(hosts[kind])]
    return {host: split_address(topology.address_of(cluster, kind, index)) for host, kind, index in slots}


def can_tell(status: Status | None) -> TypeGuard[Status]:
    """A gateway that reaches no station knows nothing of any node."""
    return status is not None and "ok" in status.stations.values()


def heard_nodes(status: Status | None) -> set[str]:
    """Those whose agents a gateway hears, whether they have ranks or not."""
    return {it.name for it in status.nodes if it.state == "ok" or it.link_s is not None} if status else set()


def free_port(cluster: Cluster, address: str) -> int | None:
    """The one after those that the run uses at this address, if it uses any."""
    return max([port + 1 for port in topology.ports_on(cluster, address)], default=None)


def to_probe(cluster: Cluster, status: Status | None) -> dict[str, tuple[str, int]]:
    """Nodes that the gateway hears are left out, since probing a thousand would take much of a core."""
    layout = cluster.layout
    heard = {node.name for node in status.nodes if node.state == "ok"} if status else set()
    others = [host for host in (*cluster.nodes, *layout.spares) if host not in heard]
    return {host: (layout.addresses.get(host, host), layout.port) for host in others} | _listeners(cluster)


class _Pace:
    """How the steps go, by the rounds in which a gateway could tell."""

    def __init__(self) -> None:
        self._step: int | None = None
        self._steps, self._stepping_s, self._since_s = 0, 0.0, 0.0

    @property
    def step_s(self) -> float:
        return self._stepping_s / max(self._steps, 1)

    def take_round(self, status: Status | None) -> bool:
        """Returns whether there has been a step."""
        before, self._step = self._step, status.step if status else None
        self._since_s = self._since_s + ROUND_S if status and status.state in ("running", "stalled") else 0.0
        if before is None or self._step is None or self._step <= before:
            return False
        self._steps, self._stepping_s = self._steps + self._step - before, self._stepping_s + self._since_s
        self._since_s = 0.0
        return True


class Losses:
    def __init__(self, lost_s: float) -> None:
        self.passed_over: set[str] = set()  # spares that wait in a copy of the folder, and so come last
        self._lost_s = lost_s
        self._answered: set[str] = set()  # hosts whose kernels ever have
        self._served: set[str] = set()  # and whose gateway or station has
        self._waiting: set[str] = set()  # spares on which `livesteer spare` answers
        self._starting_s: dict[str, float] = {}  # of spares with a role that has yet to answer
        self._silent_s: dict[str, float] = {}
        self._empty_s: dict[str, float] = {}
        self._outlasted: set[str] = set()  # nodes through whose present silence the steps have gone on
        self._still_s: dict[str, float] = {}  # the part of each host's silence since the status last showed steps
        self._pace = _Pace()
        self._pulse: Pulse | None = None
        self._is_cut_off = False  # The first node has written to the folder during its present silence.

    def expect_roles(self, spare: str) -> None:
        self._starting_s[spare] = 0.0

    def take_round(
        self,
        cluster: Cluster,
        status: Status | None,
        answers: dict[str, Answer],
        has_heir: bool = False,
        pulse: Pulse | None = None,
    ) -> None:
        """An heir is a spare that has a silent node's other roles already. Read `pulse` before asking the hosts."""
        self._answered.update(host for host, it in answers.items() if it is not Answer.NONE)
        listeners = _listeners(cluster)
        self._served.update(host for host in listeners if answers[host] is Answer.ACCEPTED)
        heard = heard_nodes(status)
        before, self._pulse = self._pulse or pulse, pulse or self._pulse
        has_voted = bool(pulse and before and pulse.ballots != before.ballots)
        if has_stepped := self._pace.take_round(status):
            self._outlasted.update(self.silent_nodes(cluster))
        silent = {host for host, it in answers.items() if it is Answer.NONE} & self._answered - heard
        self._outlasted &= silent
        stays_silent = cluster.nodes[0] in silent & self._silent_s.keys()
        self._is_cut_off = stays_silent and (self._is_cut_off or self._pulse != before)
        # A gateway that hears no rank knows nothing of the steps. Only spares are the operator's word to act on that.
        state, may_guess = status.state if can_tell(status) else "", has_heir or bool(cluster.layout.spares)
        is_still = not (has_stepped or has_voted) and (state in _HALTED or (may_guess and state in _UNHEARD))
        self._still_s = {host: self._still_s.get(host, 0.0) + ROUND_S for host in silent if is_still}
        empty = [host for host in listeners if answers[host] is Answer.REFUSED and host in self._served]
        nodes = status.nodes if can_tell(status) else []
        awaited = (listeners.keys() - self._served) | (set(cluster.nodes) - heard)
        self._starting_s = {host: it + ROUND_S for host, it in self._starting_s.items() if host in awaited}
        empty += [node.name for node in nodes if node.name not in heard and node.name not in self._starting_s]
        self._waiting = {host for host in cluster.layout.spares if answers[host] is Answer.ACCEPTED}
        has_spare = any(answers[host] is not Answer.NONE for host in cluster.layout.spares)
        round_s = ROUND_S if has_spare else ROUND_S / EMPTY_FACTOR
        self._silent_s = {host: self._silent_s.get(host, 0.0) + round_s for host in silent}
        self._empty_s = {host: self._empty_s.get(host, 0.0) + ROUND_S for host in empty}

    def lost(
        self, cluster: Cluster, status: Status | None, is_idle: bool, has_closed: bool = False, has_spare: bool = True
    ) -> list[str]:
        """Gateways' hosts come first, since gateways log the others' replacements. Closed ranks may be saving."""
        patient_s = max(EMPTY_FACTOR * self._lost_s, PATIENT_STEPS * self._pace.step_s)
        nodes, hosts = set(cluster.nodes), cluster.layout.hosts
        is_only_unheard = self._is_cut_off and status is not None and status.state in _UNHEARD

        def is_lost(host: str) -> bool:
            is_silent, empty_s = self._silent_s.get(host, 0.0) >= self._lost_s, self._empty_s.get(host, 0.0)
            has_failed = self._starting_s.get(host, 0.0) >= EMPTY_FACTOR * self._lost_s
            if host in nodes and is_idle:
                return is_silent or has_failed or empty_s >= self._lost_s
            if host in nodes:
                is_patient = has_closed or host in self._outlasted or not has_spare or is_only_unheard
                return is_silent and self._still_s.get(host, 0.0) >= (patient_s if is_patient else _STILL_S)
            return is_silent or has_failed or empty_s >= EMPTY_FACTOR * self._lost_s

        return [host for host in dict.fromkeys([*hosts["gateway"], *hosts["station"], *cluster.nodes]) if is_lost(host)]

    def silent_nodes(self, cluster: Cluster) -> list[str]:
        return [host for host in cluster.nodes if self._silent_s.get(host, 0.0) >= self._lost_s]

    def is_in_doubt(self, host: str) -> bool:
        return host in self._silent_s or host in self._empty_s or host in self._starting_s

    def spare(self, cluster: Cluster) -> str | None:
        """One that has never answered may only be behind a firewall."""
        sound = [host for host in cluster.layout.spares if not self.is_in_doubt(host)]
        sound = [host for host in sound if host not in self.passed_over] or sound
        return min(sound, key=lambda host: (host not in self._waiting, host not in self._answered), default=None)
