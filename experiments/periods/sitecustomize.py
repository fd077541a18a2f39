"""Writes a line for each of the budget's periods, from rank 0 of an MPI job, to the file that PERIODS names.

    PERIODS=periods.txt PYTHONPATH=$PWD/experiments/periods python -m bench table --quick --case lockstep --step-ms 25

The columns are the period's ms; then in thousandths of that the fixed work, commands, copies, answers, agents, what was
admitted and the new rate; then the debt in ms, the steps between answers, and whether a gateway was short.
"""

import os

RANK = os.environ.get("PMI_RANK") or os.environ.get("OMPI_COMM_WORLD_RANK")

if (path := os.environ.get("PERIODS")) and RANK == "0":
    from livesteer.budget.rhythm import Rhythm

    def settle(rhythm, reading, controller, plain=Rhythm.settle, file=open(path, "a", buffering=1)):  # noqa: SIM115
        plain(rhythm, reading, controller)
        spent, elapsed_s = reading.spent, reading.elapsed_s or 1.0
        parts_s = spent.fixed, spent.commands, spent.copies, spent.answers, spent.agents, reading.admitted_s
        figures = (
            elapsed_s,
            *[it / elapsed_s for it in parts_s],
            controller.allowance.rate,
            controller.queries.account.owed_s,
        )
        if spent.quick:
            print(*[round(1e3 * it) for it in figures], rhythm.answer_steps, int(reading.signals.short), file=file)

    Rhythm.settle = settle

if os.environ.get("STEP_PARTS") and RANK:
    import experiments.periods.step_parts  # noqa: F401
