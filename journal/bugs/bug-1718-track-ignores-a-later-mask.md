# Bug 1718: a track and a definition ignored a mask that was declared later

State: fixed

A model found it by resuming with `valid` added to a field. A query of `level - bed` gave 1, and its track and its definition gave the fill value, 1e20.

**Cause.** Both store a program, into which the masks of that day's declaration are written.

**Fix.** `with_present_masks` takes the outermost masks off a stored program, and puts on those of the present declaration. The report proposed a refusal, which would have ended the track. A program is returned as it is if its masks are right.

**Test.** The two tests of masks in `tests/past/test_new_declarations.py` cover it. That of tracks and definitions failed before.

**Cost.** A program is unpacked once more when it is planned.
