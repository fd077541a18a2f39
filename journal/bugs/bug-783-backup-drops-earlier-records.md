# Bug 783: a backup dropped records and tracks that the one before it held

State: fixed

Found by a model, testing release cdf9a99a. After a gateway lost its disk, a routine backup dropped all 61 values. Others lacked the records that a restored gateway had no room to load, and track files beyond 512 MiB.

**Cause.** An empty store counted as read, and the earlier file was used only if most stores were not.

**Fix.** A backup is the union of the earlier file, the gateways' stores and the restore's seed. It takes every track file that the run has. [The design](../backups-keep-all.md) has the options.

**Test.** The last two in `tests/log/test_export_target.py`, and `test_a_restored_gateway_that_never_loaded_its_records_costs_the_next_backup_none`, in `tests/launch/test_interruptions.py`. The finder's script checked the large tracks.

**Cost.** A routine backup can outgrow `--store-size`. Track files of checkpoints that the run itself has dropped are still let go beyond 512 MiB, with a message.
