# Bug 339: points whose ids are renumbered take commands that were meant for others

State: shown to be impossible

[An earlier check](../audits.md) has been added since this page was written.

The project's records admitted it, and a model showed it. The solver sorted its points at every step, and gave `range(n)` as their ids. After `set(ids=[1])`, that id named points that hadn't been set.

The library is given ids, positions and fields. A solver whose points keep their ids, but move and exchange values, gives it the very same numbers, and is right. Any check would be a limit on how far points may move in a step, which would
refuse Monte Carlo moves and periodic edges, and would still miss points that are renumbered among neighbours. Such a solver must declare `ids=False`, and requests by id are then refused.

`test_a_command_by_id_stays_with_its_point_when_the_ids_are_wrongly_said_to_last` in `tests/rank/bindings/test_solvers_own_word.py` is marked as expected to fail.

**[The checking mode](../checking-mode.md)** warns if a point jumps a tenth of the domain in one step. An ordinary run is unchanged. See `test_ids_that_are_said_to_last`, in `tests/rank/checking/`.
