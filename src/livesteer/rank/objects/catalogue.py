"""The list of objects, as a rank keeps it: what the ranks have compared, and what it has declared itself since."""

from __future__ import annotations

from livesteer._native import without_traps
from livesteer.model.catalogue import Catalogue, query_key
from livesteer.model.errors import UsageError
from livesteer.model.kinds import TRAITS
from livesteer.model.monitors import Monitors
from livesteer.model.spec import ObjectSpec
from livesteer.model.stacks import quietly
from livesteer.rank.collectives.comm import Communicator
from livesteer.rank.node import Node
from livesteer.rank.objects import copies
from livesteer.rank.objects.declare import compare
from livesteer.rank.objects.live import LiveMesh
from livesteer.rank.objects.objects import Mesh, Steerable
from livesteer.rank.objects.unstructured import Unstructured
from livesteer.wire import codec

_BYTES_MAX = 60 << 20  # the list travels in one message of a link, with that of the nodes
_decode_spec = codec.decoder(ObjectSpec).decode
_WATCHED_STEPS = 1000  # The first watch ends once no mesh has changed for so many steps.


class Objects:
    """`own` is by name. `changed` calls for a comparison, which the ranks make after their next ballot."""

    __slots__ = ("__dict__", "__weakref__", "audited", "changed", "unshown")  # native/step.c uses these in place.

    def __init__(self, rank: int) -> None:
        self.own: dict[str, Steerable] = {}
        self.by_query_key: dict[str, Steerable] = {}
        self.live_meshes: dict[str, LiveMesh] = {}  # by query key
        self.changed = self.unshown = False
        self._rank, self.revision = rank, 0  # It counts the comparisons.
        self._query_keys: dict[str, str] = {}  # by name
        self._compared: dict[str, tuple[str, bytes]] = {}  # each one's kind and declaration, by name
        self._deleted: dict[str, bytes] = {}  # of those, since they were compared
        self._shown: dict[str, ObjectSpec] = {}  # declarations that were listed before they had been compared
        self._monitors = 0, b""
        self._audits = True
        self.audited: list[str] = []  # The names of the unstructured meshes at the last comparison.
        self._judged: set[str] = set()  # Those that have had a verdict.
        self._is_watching = False  # True while the ranks meet before each look, to audit what has changed.
        self._quiet_from: int | None = None  # So many steps had passed at the first look since the last change.
        self._watched_steps = _WATCHED_STEPS

    def add(self, made: Steerable) -> None:
        key = self._query_keys[made.spec.name] = query_key(made.spec)
        self.own[made.spec.name] = self.by_query_key[key] = made
        if isinstance(made, Mesh):
            self.live_meshes[key] = LiveMesh(made, self._rank)
        elif isinstance(made, Unstructured):
            made.table_watchers.append(self.check)
        self.changed = True

    def remove(self, name: str) -> Steerable | None:
        """Every rank deletes an object, whether it has it or not."""
        if gone := self._compared.pop(name, None):
            self._deleted[name] = gone[1]
        if key := self._query_keys.pop(name, None):
            del self.by_query_key[key]
            self.live_meshes.pop(key, None)
        self.changed = self.unshown = True
        return self.own.pop(name, None)

    def query_key(self, name: str) -> str:
        """Empty if this rank lacks the object."""
        return self._query_keys.get(name, "")

    def is_listed(self, name: str) -> bool:
        """Whether any rank had the object at the last comparison, and it has not been deleted since."""
        return name in self._compared

    def listed_spec(self, name: str) -> ObjectSpec | None:
        """Its declaration at the last comparison, which is the same on all ranks, even on those that lack it."""
        return _decode_spec(self._compared[name][1]) if name in self._compared else None

    def list_orders(self, orders: Monitors) -> None:
        self._monitors = orders.revision, codec.encode(orders)
        self.unshown = True

    def check(self) -> None:
        """Notice new declarations. An object can be given views and commands at any time."""
        for name, it in self.own.items():
            if not it.compared and self._shown.get(name) is not it.spec:
                self.changed = self.unshown = True
            elif isinstance(it, Unstructured):
                self.changed |= self._audits and it.is_audit_due and not self._is_watching

    def compare(self, comm: Communicator, steered: bool) -> None:
        """Collective. Raises UsageError on all ranks if two declare an object differently, or the list is too long."""
        self.changed, self.unshown, self.revision = False, True, self.revision + 1
        self._deleted = {}
        self._compared |= {it["name"]: (it["kind"], codec.encode(it)) for it in compare(comm, self.own.values())}
        if steered and (size := sum([len(spec) for _, spec in self._compared.values()])) > _BYTES_MAX:
            raise UsageError(
                f"declarations may take {_BYTES_MAX >> 20} MiB in all, and these {len(self._compared)} objects take "
                f"{size / (1 << 20):.1f}; declare fewer, and supply arrays in the code instead of as defaults"
            )
        self._audits = steered
        self.audited = sorted(name for name, it in self._compared.items() if steered and TRAITS[it[0]].is_audited)
        self._judged &= set(self.audited)
        self._audit(comm)

    def prepare_look(self, comm: Communicator, steps: int, is_final: bool) -> None:
        """Call it before the objects are shown or asked about. `is_final` if no step will follow soon. Collective.

        Ranks need not meet for a mesh that stays as it is. So its first change is audited only after the next ballot,
        and sums wait for that. Later changes are audited here, at the expense of whatever is about to look.

        That watch is measured by `steps`, the count of boundaries, since its meetings make drifting ranks look seldom.
        Each is twice as long as the last, so that few changes come between two.
        """
        if self._is_watching or is_final or comm.size == 1:
            self._audit(comm)
        if self._quiet_from is None:
            self._quiet_from = steps
        elif self._is_watching and steps - self._quiet_from >= self._watched_steps:
            self._is_watching = False
            self._watched_steps *= 2

    def _audit(self, comm: Communicator) -> None:
        for name in self.audited:
            mesh = self.own.get(name)
            verdict = without_traps(quietly, (copies.audit, comm, mesh if isinstance(mesh, Unstructured) else None))
            if verdict is not None:
                if name in self._judged:
                    self._is_watching = True
                    self._quiet_from = None
                self._judged.add(name)

    def parameters_elsewhere(self) -> list[str]:
        kinds = {name: kind for name, (kind, _) in self._compared.items() if name not in self.own}
        return sorted(name for name, kind in kinds.items() if not TRAITS[kind].spatial)

    def show(self, node: Node | None, step: int) -> None:
        self._shown = {name: it.spec for name, it in self.own.items() if not it.compared}
        listed = {name: spec for name, (_, spec) in self._compared.items()}
        listed |= {name: codec.encode(spec) for name, spec in self._shown.items()}
        catalogue = Catalogue(
            self.revision, tuple(listed.values()), tuple(self._deleted.values()), step, self._monitors
        )
        self.unshown = node is not None and not node.show(catalogue)
