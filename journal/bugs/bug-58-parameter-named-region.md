# Bug 58: Setting an array parameter named `region` killed the solver and every resume

State: fixed

Two models found it, testing commands and solvers. The applier took the truth of any stock command's `region`, outside its `try`, to spot a write
to points. A point named `region`, beside parameters named `field`, `value` and `ids`, would have been parsed as a region too.

A rank that lacks the object can't know its kind, so the arguments still decide whether the ranks meet about ghosts. That test now can't raise,
and only a rank whose object is a point set reads the region. A namesake costs one idle reduction.

`test_parameters_may_have_any_names` in `tests/races/test_agreement.py` fails on the old code, and the script passes.
