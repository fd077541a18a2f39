# The last check of 8e48277

All ran on one machine, beside each other and the test suite. The product's code is that of dfe5d63 unless a row says otherwise.

| Check | Result |
|---|---|
| `python -m faults` at e0f3996 | 4 of 63 trials failed. Two showed a fault in the fix of bug 497, which was undone, and their seeds then passed. One was bug 161. One met bug 30's remainder, which the check doesn't recognise there |
| The same, with new seeds | 62 of 63 trials passed, with 2,090 faults. `abacus-timers` had not ended after 11 minutes |
| A tester's own record and checker | 455 faults, 15,296 acked commands and 29,719 replies, with nothing lost or wrong. It caught all 13 planted violations. That model had run 101 trials on earlier commits, and another ran this batch |
| The README's demo and snippet, in a fresh clone, and again with `--resume` | Passed |
| Both releases' logs and checkpoints, and 8e7a9b2's tutorial, client and HTTP pages and compiled examples | Passed |
| The finders' two scripts for Slurm, on Debian's, and that for etcd 3.4.9 | Passed |
| 51 earlier testers' cases | 39 passed. Twelve only print, and were read |
| The standard load, at c588195 | [Over 5% in four runs of six](../docs/performance.md) |

The finders' other scripts still fail for bugs 30, 31, 71, 140, 157 and 164. [Three can't set themselves up](review-fifth.md#scripts-that-can-no-longer-set-themselves-up).
At 14b1c72, on shared cores, bug 151's script once read 24% added. It passed when run again on quieter ones, and passed here.

**What this taught.** Each fix's own tests passed, and yet the campaign found that one was wrong, and new testers broke many others' first versions. Run the campaign after each change to resumes.
