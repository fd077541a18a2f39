"""Real ranks in threads of one process, which run commands as a gateway would have logged them."""

from concurrent.futures import ThreadPoolExecutor
from threading import Barrier

import numpy as np
from msgspec.structs import astuple, replace

import livesteer
from livesteer import commands
from livesteer.commands import reach
from livesteer.compat.rules import rules_of
from livesteer.model.entries import FORMAT, GROUP, Command
from livesteer.wire import codec
from livesteer.wire.receipts import ENTRIES, Receipt
from tests.views.meshes import carried


class _Comm:
    def __init__(self, rank, slots, barrier):
        self.rank, self.size, self._slots, self._barrier = rank, len(slots), slots, barrier

    def _all(self, own):
        self._slots[self.rank] = own
        self._barrier.wait()
        everyones = list(self._slots)
        self._barrier.wait()
        return everyones

    def minimum(self, values):
        values[...] = np.min(self._all(values.copy()), 0)

    def broadcast(self, data, root):
        return self._all(data)[root]


class Ranks:
    """`declare` is given each rank's `Steering` and number, and returns the object that commands go to."""

    def __init__(self, declare, size=1):
        slots, self._barrier = [None] * size, Barrier(size, timeout=120)
        self._steerings = self._each(lambda it: livesteer.attach(_Comm(it, slots, self._barrier), unsteered=True))
        self.targets = [declare(steering, rank) for rank, steering in enumerate(self._steerings)]
        self.spec = self.targets[0].spec

    def compare(self):
        """As after the first ballot."""
        with ThreadPoolExecutor(len(self._steerings)) as pool:
            list(pool.map(lambda it: it._objects.compare(it._comm, False), self._steerings))
        self.spec = self.targets[0].spec

    def command(self, name, **args):
        spec, declared = self.spec, self.spec.commands[name]
        args, effects = commands.prepare(spec, name, carried(args))
        surveyed = reach.needs_survey(spec, name, args)
        return Command(spec.key, name, args, effects=effects, builtin=declared.builtin, surveyed=surveyed)

    def run(self, name, **args):
        return self.apply(self.command(name, **args))

    def apply(self, *parts, rules=FORMAT):
        """One command, or several as a group. Returns the result that all ranks agree on, with their shortfalls."""
        results = self._results(parts, rules)
        shortfalls = [it.shortfall for it in results if it.shortfall]
        return replace(results[0], shortfall=sum(shortfalls, None) if shortfalls else None)

    def outcome(self, *parts, rules=FORMAT):
        """The same, as a gateway makes it of all ranks' receipts."""
        return self.receipt(*parts, rules=rules).outcome(whole=True)

    def receipt(self, *parts, rules=FORMAT):
        total, *others = [Receipt(ENTRIES, 1, 1, 0, 1, None, *astuple(it)) for it in self._results(parts, rules)]
        for it in others:
            total.absorb(it)
        return total

    def _results(self, parts, rules):
        body = codec.encode(Command("", GROUP, {}, parts=parts) if len(parts) > 1 else parts[0])

        def run(rank):
            applier = self._steerings[rank]._commands._applier
            with applier._bindings:
                applier.doubt_bindings()
                result = applier.run(codec.decoder(Command).decode(body), (), rules_of(rules))
            self._steerings[rank]._commands.failures.raise_held()
            return result

        results = self._each(run)
        assert len({(it.fate, it.decided, it.changed) for it in results}) == 1
        return results

    def _each(self, function):
        def guarded(rank):
            try:
                return function(rank)
            except BaseException:
                self._barrier.abort()
                raise

        with ThreadPoolExecutor(self._barrier.parties) as pool:
            return list(pool.map(guarded, range(self._barrier.parties)))
