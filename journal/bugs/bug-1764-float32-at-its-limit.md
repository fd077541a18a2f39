# Bug 1764: a float32 field that had stopped at its limit could not be put back

State: fixed

A model found it in plain use. An `add` stopped at `low=0.01`, which float32 stores as 0.00999999978, and a gather of the field was then refused as out of range.

**Cause.** The check compared stored values with the limit as it was declared.

**Fix.** A limit as the field's type rounds it is in range too.

**Test.** `test_a_float32_at_its_limit_can_be_put_back` in `tests/commands/test_edge_cases.py` failed at both limits.

**Cost.** None.
