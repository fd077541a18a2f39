# Bug 1904: a kill could spoil an `Amr` code's newest checkpoint

State: fixed

A model found it, testing release 0.3.0. A folder had its final name and no file `Livesteer`, so the resume took it for one from before the adaptor.

**Cause.** AMReX renames the folder inside `Amr::checkPoint`, and offers no hook before that.

**Fix.** The file is written first, as `.chkNNNNN.Livesteer` beside the folder, and is moved in afterwards. A restart that finds none inside looks beside the folder.

**Options.** Having AMReX write under another root would make the folder whole by itself. But it changes what AMReX prints, and breaks subclasses that add files by the input's name.

**Test.** `test_a_checkpoint_has_what_was_assigned_just_before_it_from_when_it_has_its_name[True]`, in `tests/embed/test_amrex.py`, fails without the second look.

**Cost.** A folder that was caught in that window needs its hidden neighbour if it is copied elsewhere.
