# Bug 42: one hung gateway disk stopped all large scatters

State: fixed

A model that tested the operator's tools found it, by freezing one of three gateways' disks. After 15 or 16 scatters, the healthy gateways took no more.

That gateway still sent beats, so each copy to it waited for good, in one of the 16 threads that also do the sender's own work.

Each peer now has threads of its own. Once a majority has the array, copies that have not begun are dropped, since every gateway fetches
what the log names. A timeout would not do: a large array may rightly take minutes.

The same wait had a second trap. If the sound peer failed once, the array waited for the hung one for ever. Peers that failed are now asked again while another is waited for.

`test_a_gateway_whose_disk_hangs_holds_up_no_array_however_many_come` in `tests/bulk/test_blob_store.py` timed out on the last release, and passes now.
