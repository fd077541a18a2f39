# Bug 940: stock writes pass the budget if uneven ranks never call `agree`

State: open

A model found it, testing release cdf9a99a. Three ranks had 40 ms steps that swayed by 40%. Four `add`s a second added 12 to 18% to the step, in five runs of five. With even ranks they added 1.9%.
[The same was known](../audits.md) of a solver's own commands.

**Cause,** from reading. Each write makes the ranks meet in a blocking reduction, and they lose their lead. `Sensor.cast_period` charges the wait of the rank that waited least. Even that charge is not held to the budget.

**Fix.** None was tried.

**Test.** `tests/simulator/test_overruns.py` adds 13.7%, with a status of 9.9. Its control, with even ranks, adds 0.4%.
