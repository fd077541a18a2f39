# Bug 707: a group kept a copy of the whole field for each write

State: fixed

Found by a model, testing release cdf9a99a. 200 writes of four cells to a field of 8 MB grew the rank by 1.6 GB.

**Cause.** To take a group back, each part kept every patch that it touched, and they were all copied again before a handler.

**Fix.** A stock write keeps only its cells. Once those outweigh the field, the field is kept whole, once. A digest shows whether a handler has disturbed the rows.

**Test.** `tests/commands/test_surviving.py`.

**Cost.** None was seen.
