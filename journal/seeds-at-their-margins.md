# Seeded tests that pass or fail with the length of a message

The simulator gives one result for one commit. But its times depend on the bytes that are sent, so a change elsewhere, such as a new version number, draws other samples. These tests failed at 092aa7a5, and passed some commits later with no fix that was meant for them. None of their limits or seeds was changed.

| Test | At 092aa7a5 | What is known |
|---|---|---|
| `test_every_whole_reply_is_exact_among_random_faults[1.0]` | Stuck after healing | A real fault, [now fixed](bugs/bug-1633-refusals-lengthen-a-resumes-wait.md) |
| `test_stalls_that_keep_coming_are_held_to_the_budget` | 5.018% added, against 5% | Not diagnosed. It is a miss of the fourth promise |
| `test_a_shared_view_goes_on_at_the_pace_of_whoever_can_pay[boundary-1]` | 23 charges, where 22.9 are allowed | Not diagnosed |
| `test_nobody_moves_when_all_ways_are_equally_slow`, seeds 5 and 13 | One client moved, and two | Probably bug 911, a change of gateway for no gain |
| `test_a_slow_part_is_named_left_and_returned_to[gateway1-crowds-distance-]` | Passed, though marked `unmet` | Bug 911 again |
| `test_commands_that_have_applied_do_not_use_up_a_dead_runs_allowance` | 18 of 19 commands had applied at the kill | Its set-up assumes that half a second is enough |
| `test_a_planted_bug_is_caught[a gap is not named]` | Caught as an exception, not as a wrong answer | The planted bug met a tally with no mark |

`test_among_random_faults_a_map_is_the_one_that_was_due_or_an_error` failed at a08f7fa5, having checked 41 maps where it wants over 50. Every map was right. Its faults and its requests draw from one generator, so seed 4 drew other faults, and gave no maps where it had given 31. It now takes 24 seeds for 8, and wants over 100 maps: 0.3.0 gives 149, and that commit 134. That checks more maps, but asks fewer of each seed. Another model checked the change: of six blocks of 8 seeds, four missed the old floor.

`test_a_node_behind_a_slow_link_still_answers[0.25]` uses real processes. It failed once at a08f7fa5, beside 16 further test workers: for 60 s, before any delay was set, it saw no whole probe together with the boundary lane. It passed four times of four alone. The cause is not known.

So a pass of these says less than it seems to. The first row shows that such a failure can be a real fault, and is worth reading at the commit where it shows.
