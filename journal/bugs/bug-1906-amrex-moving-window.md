# Bug 1906: the AMReX adaptor answered for the places where a moving domain had been

State: fixed

A model found it, following reports about codes such as WarpX. After the window had moved, a marker at 0.8125 was reported at 0.3125, and a write to it missed.

**Cause.** The domain was read once, at the start.

**Fix.** At a step's end, a save or the close, a mesh whose domain has changed is deleted and declared again. Doing it at a save keeps a restart's count of declarations equal to the first attempt's.
A move refuses the requests that are on their way, so a window that moves at every step would get no service. Such a code sets `steering.window_frame`, and its clients then use positions that move with it. The first move prints that advice.

**Options.** Refusing every field after a move would serve nobody. A domain that is larger than the window would not be covered by its patches. An origin that changes within one declaration would serve all codes, but every plan and reply assumes a fixed one.

**Test.** The two tests of moving domains in `tests/embed/test_amrex.py` fail with their parts of the fix taken out.

**Cost.** Commands and schedules that name the mesh end at a move. A log of 0.3.0 in which the domain moved repeats as it ran only with `window_frame` set to the first domain.
