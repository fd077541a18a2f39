# Bug 95: The shell cut dashed values short, and swallowed a command's `--timeout`

State: fixed

Found by a model, testing the clients. `-3h` printed the help and exited with 0, `-1d12` was logged as `-1`, and
`--timeout 600` was logged as the default.

Click looked for its short options inside every dashed word, and took its long ones wherever they stood.

`cli/client_words.py` now splits the line first. A word is the shell's only if it is exactly one of its options. Where
such an option follows the command's name, and the simulation has an argument of that name that is not otherwise given,
the line is refused. Before the object's name it is always the shell's. A path option such as `--dir` clashes only with
an argument that is text, so a wind's `dir` doesn't get in its way.

The dashed values and the refusals in `tests/cli/test_command_line.py` failed before and pass now, as do both cases
that showed it. The cost: `-drun` must be written `-d run`.
