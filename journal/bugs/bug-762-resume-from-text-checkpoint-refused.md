# Bug 762: a resume from a text checkpoint is stopped at a write by id

State: open

Found by a model, testing the fix of bug 709, which caused it. Release cdf9a99a served this resume. Still points with sound ids were saved as text, to the millimetre. The repeat of a `set` by id stopped the attempt: "finds points with its ids at other places".

**Cause.** `reach._places_of` votes the float32 bits of each position, and the outcome keeps a hash of the votes. Any coarser rounding changes it.

**Not fixed.** A hash allows no tolerance. Coarser bins would still part the points near their edges, and would merge close neighbours. A cure needs the positions in the outcome, which is a stored format. Until then, keep all digits in the checkpoint, or declare `ids=True`, under which positions aren't compared.

**Test.** `test_a_write_by_id_is_repeated_after_a_text_checkpoint` in `tests/races/test_rounded_checkpoints.py` is a strict expected failure with 3 decimals, and passes with 12.
