# Bug 245: an array parameter was rounded to the type that an earlier client had sent

State: fixed

Found by a model, testing the fix of bug 78, which caused it. Three times 30 s apart became one, and the outcome was `applied`.

**Cause.** A `set` converts to the type of the array that it replaces. With no default, that array may be another client's float32.

**Fix.** A client's floats are kept in 64 bits where the solver has given no type, so a narrower one is always the solver's. Remembering who had set the array was the
other way, but checkpoints don't hold that, and a resume would then round otherwise.

**Test.** `test_an_array_is_not_rounded_to_the_type_of_an_earlier_clients`, in `tests/rank/collectives/test_agreement.py`.

**Cost.** Such a parameter reads as float64 though float32 was sent. One restored from an earlier release's checkpoint keeps its type.

That mended only floats. The fix of bug 279 has replaced it.
