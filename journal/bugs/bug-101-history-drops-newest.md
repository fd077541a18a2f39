# Bug 101: The history dropped the newest commands

State: fixed

Found by a model, testing the clients. After 70 scatters of 125 kB, `GET /api/history` listed 1 to 67 of 71, and lacked
the command that had just been acknowledged.

It read forward from 100 before the end, and stopped at 8 MiB.

It now drops the oldest, and says `cut`. A list of schedules has no newest end to keep, so one that is too large is
refused unless the client pages with `after`, as Python does.

Two tests in `tests/client/test_what_is_true.py` failed before and pass now, as does the case that showed it.
