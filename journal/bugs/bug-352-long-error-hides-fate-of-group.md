# Bug 352: a handler's long error hid that its group was taken back

State: fixed

A model suspected it from reading, and a test showed it. A receipt keeps 256 bytes of an error, and the words that say which commands did not run, or were taken back, came last. A client would take their absence to mean that the commands stood.

The handler's own text is now cut to leave room for them. `test_a_long_error_leaves_room_to_say_what_became_of_the_group`, in `tests/races/test_failed_groups.py`, failed before.
