# Bug 288: a release, or a second bind of one patch, forgot a field's other patches

State: fixed

Found by a model, testing Fortran solvers. One that released each old patch as it bound the new one, or bound a subcycled patch at each substep, had its field refused. The run ended if that was at its first frame.

**Cause.** Patches are bound in rounds, so that none is left over from an old buffer. A round ended as soon as it was whole, so the next bind began one that was never finished. And any release emptied every round.

**Fix.** A whole round lasts until the next boundary, and a bind in that time replaces one patch. A release takes out only the patches that lie in the released memory. A round that lacks a patch at the boundary is refused as before.

**Test.** `tests/found/test_binding_patch_by_patch.py`. Its two marked cases failed before. Two more move the subcycled patch to new memory, with and without a release.

**Cost.** A solver that binds every patch and then only some, all before one boundary, now shows the others' first arrays. It used to be refused.
