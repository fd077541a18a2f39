# Bug 940: stock writes pass the budget if uneven ranks never call `agree`

State: partly fixed

A model found it, testing release cdf9a99a. Three ranks had 40 ms steps that swayed by 40%. Four `add`s a second added 12 to 18% to the step, in five runs of five. With even ranks they added 1.9%.
[The same was known](../audits.md) of a solver's own commands.

**Causes.** Each write makes the ranks meet, and they lose their lead.

1. A period was charged the least that any rank had waited in it. With one meeting in a period, that is nothing. At 400 ms steps the simulator lost 40%, with a status of 0.4.
2. With no `agree`, the accounts are cast before `publish`, which noted the batch's step. So gateways matched a cost with the wrong period's receipts, or with none.
3. Gateways held commands back one by one, and each then had a meeting of its own.
4. Ballots were shortened by the same low reading, so uneven ranks lost 5.8% with no client at all.

**Fix.** A rank's waits are carried into later periods. The ranks space batches by what their meetings may lose, up to 5 s apart. Beyond that, gateways treat every command as dear. [Meetings](../meetings.md) has the options and figures.

**Cost.** Under a stream of commands, such a solver confirms each after a median of 0.5 to 3 s, where it took 0.1 to 1.3. Acks don't wait. At 400 ms steps, about half are refused.

**Left.** The status is an estimate. It can't see waits in the solver's own calls to MPI. So it reads about a point high with halo exchanges, and 3 low with a barrier at every fortieth step.
Ranks that exchange nothing, and lag in long random spells, still lost 5.1 to 5.6% under streams of the solver's own commands.

**Tests.** `tests/simulator/test_overruns.py` and `test_meetings.py`. The status beside barriers is an expected failure there.
