# Bug 1307: a spare that waited in a copy of the folder never started its roles

State: fixed

Found by a model, testing as an operator. `tend` said that the spare had taken a host's place, and nothing started there. Release cdf9a99a has it too.

**Cause.** The spare read only its own folder.

**Fix.** In a copy it asks the gateways or stations. It never takes on a lone gateway that way, since its copy lacks the log. A model, testing that, saw `tend` give it one all the same. So a spare now tells its folder's inode, and `tend` refuses.

**Test.** `test_a_spare_that_waits_in_a_copy_of_the_folder_hears_of_its_turn`, in `tests/launch/test_replacing.py`.

**Cost.** Such a spare calls the gateways about twice a second.
