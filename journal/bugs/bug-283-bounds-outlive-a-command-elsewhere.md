# Bug 283: a command ended `set_bounds` only on the ranks that it touched

State: fixed

Found by a model, testing with solvers in ordinary styles. The solver responded to a command's effect on another rank, and one whole reply gave a maximum of 2 beside a probe of 50.

Bounds were dropped by the handler that wrote. Now every command drops them on every rank, and so does any `apply` that returns effects, which may be those of an earlier boundary.

`test_any_command_ends_the_bounds_of_all_ranks` in `tests/rank/bindings/test_ordinary_styles.py` failed before. The second path has no test of its own. **Cost:** a maximum at a command's step reads every patch.
