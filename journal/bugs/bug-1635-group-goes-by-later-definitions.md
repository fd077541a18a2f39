# Bug 1635: a long group was written by a definition that its client made after it

State: fixed

A model found it as a tester. One client defined `zone`, sent a group with `where="zone"`, forgot the name and defined it anew, all without waiting. In 8 of 10 rounds the group wrote by the second definition, though all four applied in order. Release 0.3.0 showed none.

**Cause.** A gateway checks a command against the definitions that are on their way to the log, and counted all of them. Groups over 8 KiB had just been given several turns of the loop for their check, so later commands overtook them. By reading, a command that is sent again after a refusal could be overtaken too.

**Fix.** A command is checked against only those of its own client's waiting definitions that have lower numbers.

**What failed, and what is left.** Holding a client's later commands behind the group would also have cured this case, but not that of a copy which is sent again. It was built later, for [bug 3000](bug-3000-long-groups-overtake-each-other.md).

**Test.** `races/test_large_requests.py::test_a_long_group_goes_by_the_definitions_that_its_client_made_before_it`. The tester's script passes too.

**Cost.** A group that is overtaken by a definition is checked again, in one turn of the loop.
