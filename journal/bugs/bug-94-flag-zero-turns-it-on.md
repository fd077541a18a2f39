# Bug 94: `--friction 0` turned the flag on, and wrote 0 to another parameter

State: fixed

Found by a model, testing the clients. `livesteer command physics set --friction 0` set friction to true and gravity to
0, with exit status 0.

After a flag, only `true` and `false` were taken as its value. Any other word went to the first free argument.

A longer list of words, with 0, no and off, would only move the edge. So any bare word after a flag, other than those
two, is refused. A `--NAME` with no value is refused too, where it used to take the next option or the empty text. An
empty `--token-file`, which fell back to the owner's token, is refused.

`test_a_line_that_could_mean_two_things_is_refused` in `tests/cli/test_command_line.py` failed before and passes now,
as does the case that showed it. The cost: `--flag VALUE`, with VALUE meant for another argument, must be written in the
other order.
