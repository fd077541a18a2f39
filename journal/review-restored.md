# Tests that were put back after cdf9a99a

The verdicts are model-labelled. [The review before](review-last.md) lists what had been eased.

| What had been eased | Now | Result |
|---|---|---|
| The last check waited up to 40 s for a swapped or replaced log member to vote | It doesn't, so the next fault can meet a member that is refilling | See below |
| While paused, any problem about ghosts excused every need for a person | Only that problem is excused, and only at a step whose flags are wrong on purpose | |
| Two of its three solvers had a budget of 50% | All have 5%. `--budget 0.5` gives the old runs | |
| Seed 7567's mark took any failure | It takes only a command that is left | It still fails in that way |
| Marks with no `raises` | Each names its exception | Four were missed at first. `tests/test_marks.py` now checks all |
| A test of schedules skipped if the machine was slow | It fails instead | |

With seed 901, on three busy cores, the restored last check was sound for all three solvers: 94 faults, 1,735 acked commands and 38,838 replies.
That is one seed, so it does not show that acks never stop while a member rejoins.
At 5%, the ordinary run had no exact track after a resume to compare. The other two had 52 and 47.

With seed 902, at 1f249f71 on five busy cores, it was sound again: 48 faults, 1,137 acked commands and 24,074 replies. No run had an exact track after a resume.

With seed 903 it failed at ee840ec0 ([bug 1520](bugs/bug-1520-mended-flags-are-still-blamed.md)), and one solver never started at afc1d7c9 ([bug 1526](bugs/bug-1526-trials-share-mpichs-memory.md)).
With both fixes, at 49cae443 on twelve busy cores, it was sound: 71 faults, 1,411 acked commands and 21,258 replies. No track was stopped, and each solver had at least 29 exact ones after a resume.

## Still eased

[A later review](review-fault-tests.md#what-had-been-eased) takes up two raised budgets, `timers`, and the excuses after a last step.
