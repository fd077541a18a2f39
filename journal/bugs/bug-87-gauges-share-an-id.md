# Bug 87: Saltmarsh's gauges shared an id

State: fixed

A model found it, testing commands. The default id came from the newest command's index, which the commands of a group share, and which a scheduled action borrows.

The default is now the first free id from there. The handler also repeats its check, since all of a group's checks run before any gauge is made, so naming one id
twice fails at the second.

`test_gauges_that_are_made_together_or_later_get_ids_of_their_own` in `tests/saltmarsh/test_steered.py` fails on the old code, and the script passes.
