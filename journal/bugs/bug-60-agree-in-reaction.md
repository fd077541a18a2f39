# Bug 60: `agree` in a reaction or a handler ended the run

State: fixed

A model found it with a solver whose reaction works out its time step. Within a batch, a rank that had just been given another entry cast a fresh count of
applied commands, and the others an old one, so all raised `UsageError`.

Recasting would have cured that symptom. But a ballot can also drop entries, relay them and settle the accounts, and none of that belongs in the middle of
a batch. There, `agree` is now a plain reduction.

`test_a_reaction_may_call_agree` in `tests/races/test_agreement.py` fails on the old code, and the script passes. It costs nothing.
