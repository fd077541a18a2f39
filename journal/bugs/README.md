# The bugs

Models found these, testing the real programs. Those up to 167 were known at release 8e7a9b2, those from 700 came from testing release cdf9a99a, and those from 1600 from testing 0.3.0. Fixes were tested too, and caused
some of them. Of 1,104: 1,005 fixed, 63 partly fixed, 15 open, 16 shown to be impossible, 5 tried and failed. [Leads](../leads.md) that nobody has shown have no number.

## Open

| Bug | State | What went wrong |
|---|---|---|
| [30](bug-30-commands-left-at-the-end.md) | partly fixed | Acked commands were left at the end, and after a short resume the history still said `applied` |
| [31](bug-31-told-step-changes.md) | partly fixed | The step that a client was told can change on a resume |
| [38](bug-38-two-members-cannot-reopen.md) | partly fixed | Two sound members couldn't reopen the log, and with two disks gone the repair lost commands |
| [69](bug-69-unannounced-writes-found-late.md) | partly fixed | Unannounced writes gave wrong replies for longer than the manual says |
| [71](bug-71-failed-group-half-applied.md) | partly fixed | A group whose handler raised was half applied |
| [74](bug-74-overlaps-unnoticed.md) | partly fixed | Overlapping patches went unnoticed |
| [121](bug-121-plain-http-gives-token-to-port-holder.md) | partly fixed | Plain HTTP gave a token to whoever held the port, or to the network |
| [140](bug-140-nested-windows-and-reductions-refused.md) | partly fixed | Nested windows within the limits failed, and reductions are refused at 50,000 boxes |
| [148](bug-148-set-up-fails-among-many-starts.md) | shown to be impossible | With many clusters starting at once, a test's set-up failed twice |
| [157](bug-157-binding-and-copies-free.md) | partly fixed | Binding, declaring and static copies were not charged |
| [163](bug-163-commands-time-out-with-drift.md) | partly fixed | With no `agree`, commands outwaited their timeout |
| [164](bug-164-short-steps-exceed-when-idle.md) | partly fixed | Very short steps exceed 5% when idle |
| [165](bug-165-traffic-not-charged.md) | partly fixed | An ordinary code on separate machines added 6 to 11%, and was charged 4 |
| [166](bug-166-high-rates-and-drift-exceed.md) | partly fixed | High query rates exceed 5%, and drifting ranks are made to wait |
| [167](bug-167-late-service-after-faults.md) | partly fixed | At the default budget, service comes back late after a fault |
| [244](bug-244-timed-schedule-makes-ranks-meet.md) | partly fixed | A schedule that waits for a model time made ranks with no `agree` meet at every step |
| [265](bug-265-distant-schedule-keeps-looking.md) | partly fixed | A distant schedule for a field keeps `looking` true |
| [282](bug-282-upkeep-starves-commands-at-short-steps.md) | partly fixed | At steps of 2 ms, upkeep leaves commands too little of the budget |
| [309](bug-309-clocks-apart-hang.md) | partly fixed | Ranks whose clocks differ could hang as a timed schedule came due |
| [338](bug-338-false-bounds.md) | partly fixed | Bounds that weren't true gave a wrong maximum |
| [339](bug-339-renumbered-ids.md) | shown to be impossible | Points whose ids are renumbered take commands that were meant for others |
| [401](bug-401-no-leader-seen-after-damage.md) | tried and failed | A fault trial saw no leader for 60 s after two of five disks were damaged |
| [408](bug-408-hung-survivors-block-a-resume.md) | shown to be impossible | A resume is refused while a lost job's other ranks hang in the solver's own MPI calls |
| [426](bug-426-standard-load-adds-over-five-percent.md) | partly fixed | At 25 ms steps, the standard load adds over 5% |
| [452](bug-452-command-applies-before-the-step-seen.md) | partly fixed | On a resume, a command applied before the step that its sender had seen |
| [466](bug-466-pair-restarted-seconds-apart.md) | partly fixed | With the third log member gone, restarting the other two seconds apart stops commands |
| [532](bug-532-lone-checkpoint-after-vouching.md) | partly fixed | After `vouch_for_writes`, a checkpoint on only some ranks hung the job with no message |
| [560](bug-560-tend-misses-a-death-before-attach.md) | partly fixed | A rank that died before its first step, while the others hung, was not noticed |
| [582](bug-582-old-replies-while-ranks-drift.md) | tried and failed | While ranks with no reduction drift, replies are many steps old |
| [708](bug-708-scatter-edges-unchecked.md) | partly fixed | A scatter's integral was not checked along a polygon, or in a part of its array |
| [717](bug-717-resume-a-deletion-behind.md) | partly fixed | A resume between two cycles wrote to the wrong object |
| [745](bug-745-last-steps-lacking-unnamed.md) | partly fixed | Series and alarms didn't name the last steps that they lacked |
| [756](bug-756-resume-loses-a-tracks-steps.md) | partly fixed | A resume lost a track's earlier steps |
| [762](bug-762-resume-from-text-checkpoint-refused.md) | partly fixed | A resume from a text checkpoint is stopped at a write by id |
| [799](bug-799-voter-lost-while-another-rejoins.md) | partly fixed | Acks stop for many seconds if a log member is lost while another rejoins |
| [802](bug-802-one-disk-and-live-backups.md) | shown to be impossible | Commands are lost with a lone log's disk, or by restoring an older backup |
| [810](bug-810-tend-waits-for-ever-for-a-lost-node.md) | partly fixed | `tend` waits for ever for a lost node |
| [811](bug-811-correcting-a-move-is-refused.md) | shown to be impossible | Correcting a move is refused |
| [832](bug-832-false-ghost-flags-spoil-sums.md) | partly fixed | False ghost flags spoil sums on an unstructured mesh |
| [833](bug-833-unlike-parameters-shown-as-one.md) | partly fixed | Parameters that differ between ranks are shown as one value |
| [836](bug-836-wrong-array-never-found.md) | shown to be impossible | A function that returns the wrong array is never found |
| [874](bug-874-tunnels-next-holder-gets-a-key.md) | partly fixed | The next holder of a closed tunnel's port was sent a live session key |
| [875](bug-875-untold-gateway-takes-a-revoked-token.md) | shown to be impossible | A gateway that couldn't be told takes a revoked token |
| [876](bug-876-tile-addresses-and-folders-are-secrets.md) | shown to be impossible | A tile address and the run's folder give their rights to whoever has them |
| [883](bug-883-sign-out-misses-other-addresses.md) | partly fixed | **Sign out** leaves tabs at another gateway signed in |
| [911](bug-911-needless-moves-when-all-are-slow.md) | partly fixed | Agents and clients moved though all ways were equally slow |
| [940](bug-940-stock-writes-overrun-uneven-ranks.md) | partly fixed | Stock writes pass the budget if uneven ranks never call `agree` |
| [942](bug-942-one-gauge-overruns-short-steps.md) | partly fixed | One gauge passes the budget at steps of 2 ms |
| [943](bug-943-a-stop-is-charged-to-steering.md) | partly fixed | The time for which a node is stopped is charged to steering |
| [947](bug-947-a-large-array-holds-up-later-commands.md) | partly fixed | One large array holds up everybody's later commands |
| [955](bug-955-stateless-requests-mix-steps.md) | partly fixed | Plain HTTP can show an older step on a new connection, and a GIS's cache can mix tiles' steps |
| [976](bug-976-tabs-at-two-gateways-reorder.md) | partly fixed | Commands from tabs at two gateways can apply in reverse |
| [1001](bug-1001-a-series-makes-ranks-meet.md) | partly fixed | One series added 64% to uneven ranks that never call `agree` |
| [1004](bug-1004-one-request-lengthens-one-step.md) | shown to be impossible | One dear request lengthens one step by more than 5% |
| [1030](bug-1030-crowd-starves-its-own-token.md) | partly fixed | A crowd of connections starved other clients on its token |
| [1033](bug-1033-loads-that-cost-more-than-the-budget.md) | open | Some plain loads cost more than the budget, and are partly refused |
| [1034](bug-1034-greedy-user-lengthens-others-waits.md) | open | A greedy user lengthens others' waits |
| [1035](bug-1035-early-query-is-billed-twice.md) | open | Some of a subscription's updates are paid for twice |
| [1072](bug-1072-a-series-stops-alarms.md) | partly fixed | Following a series stopped alarms and tracks |
| [1090](bug-1090-write-to-a-kept-copy.md) | partly fixed | A write to a copy that the solver keeps was `applied`, and lost |
| [1092](bug-1092-equal-command-under-a-reused-name.md) | shown to be impossible | A second, equal command under a name that recurs is taken for a repeat |
| [1094](bug-1094-resume-compares-no-values.md) | shown to be impossible | A handler that succeeds again with other results gives another past |
| [1095](bug-1095-closing-with-no-checkpoint.md) | shown to be impossible | No resume can pass a closing whose checkpoint was never written |
| [1230](bug-1230-writes-take-the-queries-budget.md) | partly fixed | Each write's reduction took the standard load's margin |
| [1262](bug-1262-unannounced-write-of-a-failed-handler.md) | partly fixed | A failed C handler's write stayed, and `changed` was empty |
| [1309](bug-1309-sound-move-needs-the-word.md) | shown to be impossible | A move that loses nothing can need `--accept-loss` |
| [1330](bug-1330-one-of-a-crowd-sees-few-steps.md) | shown to be impossible | A client that keeps asking, on an overloaded token, sees few steps |
| [1522](bug-1522-five-older-limits-are-missed.md) | tried and failed | Five limits of release 8e48277's tests are missed |
| [1523](bug-1523-no-last-step-without-last.md) | shown to be impossible | If a solver passes no `last`, its last step can't be queried |
| [1524](bug-1524-tokens-of-an-old-folder-are-in-doubt.md) | shown to be impossible | The tokens of a folder from before 8e48277 are refused until they are adopted |
| [1525](bug-1525-dear-record-is-thinned-late.md) | tried and failed | A record that makes uneven ranks meet is thinned only after 15 to 30 s |
| [1540](bug-1540-acked-handlers-wait-for-spaced-batches.md) | partly fixed | Acked handlers wait long once batches come seconds apart |
| [1541](bug-1541-untimed-reactions-refuse-timetables.md) | open | A cheap reaction that has never run gets ordinary schedules rejected |
| [1637](bug-1637-stalls-as-long-as-the-slack-are-charged.md) | open | Stalls that are as long as the slack are charged to steering |
| [1707](bug-1707-proposal-that-mends-the-state.md) | open | A proposal that changes the state can make a replay differ |
| [1710](bug-1710-calls-that-rank-0-lacks.md) | open | A checkpoint lacks the queued calls of an object that rank 0 has not declared |
| [1713](bug-1713-drifting-ranks-rest-through-longer-steps.md) | open | Uneven ranks with no reduction can't end their rests early |
| [1759](bug-1759-polygon-loses-its-source.md) | partly fixed | An array that was added over a polygon lost a sixth of itself, and was `applied` |
| [1762](bug-1762-thin-strip-on-long-cells.md) | tried and failed | On very long cells, a short strip with holes is `applied` |
| [1809](bug-1809-folder-that-goes-back-whole.md) | partly fixed | A folder that had gone back whole passed for the newest |
| [1867](bug-1867-untimed-branch-stands-a-step-late.md) | open | A branch with `until_time` stands one step late if only `publish` is given the time |
| [1868](bug-1868-input-that-acts-later.md) | open | A branch from the beginning is not refused for an input that acts only after its first step |
| [1912](bug-1912-bmi-marks-written-back.md) | partly fixed | Any write to a BMI field wrote `get_value`'s marks into the model |
| [1925](bug-1925-end-broadcasts-without-room.md) | partly fixed | The run's end gave every rank a large array with no look at the memory limit |
| [1961](bug-1961-clocks-that-differ-lose-a-map-by-time.md) | open | Ranks whose clocks differ can lose a map by time |
| [2004](bug-2004-console-misleads-in-small-ways.md) | partly fixed | The console left several things to be misread |
| [2006](bug-2006-missing-point-empties-a-record.md) | partly fixed | A record of listed points kept nothing while one was missing |
| [2055](bug-2055-hooks-see-the-last-steps-diagnostics.md) | partly fixed | Hooks that use what the proposal works out see the last step's values |
| [2056](bug-2056-stale-arrays-at-the-last-step.md) | open | A solver that leaves only its arrays stale at the last step shows old values |
| [2100](bug-2100-full-etcd-leaves-commands-in-doubt.md) | partly fixed | At etcd's quota, commands stayed in doubt and were not refused |
| [2101](bug-2101-finished-forcing-is-listed-after-a-restart.md) | partly fixed | A gateway that had just started listed a finished forcing as active |
| [2203](bug-2203-branch-keeps-applied.md) | partly fixed | In a what-if, a write that now lost a sixth stayed `applied` |
| [2204](bug-2204-edge-over-land.md) | partly fixed | An array whose edge lay over land was `partial` |
| [2283](bug-2283-bmi-write-skips-set-value.md) | partly fixed | A write to a BMI field skipped the model's `set_value` |
| [2304](bug-2304-lost-gateway-refuses-newcomers.md) | open | Once a gateway is lost, a hung or dead run refuses HTTP users who have seen nothing |
| [2320](bug-2320-sound-reaction-is-failed.md) | partly fixed | A sound reaction that ends with the old values fails its command |
| [2321](bug-2321-six-steps-at-a-cadence-of-three.md) | open | At a cadence of three, a command can apply six steps after its ack |
| [2501](bug-2501-branch-copies-half-a-checkpoint.md) | partly fixed | A branch could start from a checkpoint that was half pruned |
| [2906](bug-2906-flood-serves-fewer-than-fit.md) | open | Where boundaries have a great fixed cost, a flood has fewer queries served than fit |

## Fixed

| Bug | State | What went wrong |
|---|---|---|
| [1](bug-1-resume-with-steps-that-skip.md) | fixed | A resume killed the solver and spoilt the log if step numbers skipped |
| [2](bug-2-damaged-etcd-disk-spreads.md) | fixed | One damaged etcd disk was copied over the sound ones |
| [3](bug-3-command-for-a-late-object-dropped.md) | fixed | On a resume, an acked command for an object declared after the checkpoint was dropped as `deleted` |
| [4](bug-4-start-up-delete-hides-commands.md) | fixed | A resume left out applied commands if the solver's start-up called `delete` |
| [5](bug-5-outcomes-change-after-a-skip.md) | fixed | After `skip`, a `rejected` command applied and an `applied` one didn't, and the history said otherwise |
| [6](bug-6-scatter-never-applies-after-resume.md) | fixed | After a resume an acked scatter never applied, nor did any later command |
| [7](bug-7-closing-gives-up-early.md) | fixed | Closing gave a restarting gateway 1 s, not 8 |
| [8](bug-8-large-checkpoint.md) | fixed | A checkpoint of over 64 MiB could not be resumed |
| [9](bug-9-old-log-deletes-arrays.md) | fixed | A gateway on an old log deleted acked commands' arrays |
| [10](bug-10-damaged-wal-drops-commands.md) | fixed | A damaged `-wal` file silently dropped acked commands |
| [11](bug-11-stale-wal-rolls-backup-back.md) | fixed | A stale `-wal` file silently rolled a backup back |
| [12](bug-12-truncated-log-goes-on-acking.md) | fixed | A gateway went on acking into a truncated log |
| [13](bug-13-checkpoint-proof-ignored.md) | fixed | A checkpoint proved a rollback, and the gateway carried on |
| [14](bug-14-empty-log-goes-unnoticed.md) | fixed | A wiped log, or a forgotten `--data`, silently started an empty one |
| [15](bug-15-stale-etcd-disk-outranks.md) | fixed | A stale etcd disk outranked newer ones |
| [16](bug-16-five-members-ack-on-two-disks.md) | fixed | Five members acked on two disks |
| [17](bug-17-cancelled-action-runs.md) | fixed | A cancelled action ran after a resume |
| [18](bug-18-command-overtakes-action.md) | fixed | On a resume, a command overtook an action that its client had seen applied |
| [19](bug-19-closing-drops-effects.md) | fixed | The effects of commands that `close()` applied were lost |
| [20](bug-20-contradicting-checkpoint-accepted.md) | fixed | A checkpoint that contradicted the log was accepted, and confirmed commands moved |
| [21](bug-21-late-takeover-overwrites-log.md) | fixed | Without shared locks, a gateway that woke overwrote the live log |
| [22](bug-22-second-job-takes-over.md) | fixed | A second job took over a running one while an agent was down |
| [23](bug-23-replay-takes-any-checkpoint.md) | fixed | A replay took a checkpoint of another run, or one that contradicted the log |
| [24](bug-24-replay-differs-at-closing.md) | fixed | A replay decided closing's commands otherwise than the run did |
| [25](bug-25-export-lacks-arrays.md) | fixed | An export lacked large arrays, and couldn't be replayed |
| [26](bug-26-two-first-starts.md) | fixed | Two first starts both called themselves attempt 1 |
| [27](bug-27-lost-array-spoils-closing.md) | fixed | A lost array made closing wait 31 s, and drop the commands before it |
| [28](bug-28-hung-disk-holds-closing.md) | fixed | A hung log disk held `close()` for 60 s |
| [29](bug-29-exit-skips-closing.md) | fixed | `sys.exit(0)` in the `with` block skipped `close()` |
| [32](bug-32-stop-strikes-again.md) | fixed | The manual's "stop" command ended every resume, and cut replays short |
| [33](bug-33-finished-actions-listed.md) | fixed | Actions that had run, or were cancelled, were listed as waiting |
| [34](bug-34-past-time-accepted.md) | fixed | A schedule for a time that had passed was accepted, and ran |
| [35](bug-35-round-time-late.md) | fixed | An action for a round time ran a step late, or never |
| [36](bug-36-bad-database-blocks-restart.md) | fixed | One bad etcd database kept the whole log from restarting |
| [37](bug-37-old-etcd-cannot-restart.md) | fixed | Etcd 3.4.0 to 3.4.13 was accepted, and couldn't restart the log |
| [39](bug-39-log-forgets-clients-early.md) | fixed | The log forgot a client after 20 to 150 others, not 16,384 |
| [40](bug-40-repeat-refused-while-stuck.md) | fixed | A repeat or a `void` was refused while the step was stuck |
| [41](bug-41-no-start-on-full-disk.md) | fixed | A gateway couldn't start while the log's disk was full |
| [42](bug-42-hung-gateway-disk-stops-scatters.md) | fixed | One hung gateway disk stopped all large scatters |
| [43](bug-43-history-drops-old-actions.md) | fixed | The history dropped old actions |
| [44](bug-44-rejections-lose-their-reason.md) | fixed | Beyond 32 rejections at a step, a false reason was saved |
| [45](bug-45-fortran-component-bound-to-other-memory.md) | fixed | Fortran bound a derived type's component to other memory |
| [46](bug-46-query-overwrites-points.md) | fixed | A read-only query overwrote the solver's points |
| [47](bug-47-lent-array-recycled.md) | fixed | A stock command recycled a lent array that the solver still held |
| [48](bug-48-edit-undoes-writes.md) | fixed | `edit` and stock commands undid the solver's own writes |
| [49](bug-49-plus-equals-unbinds-function.md) | fixed | `+=` in a handler unbound a function |
| [50](bug-50-replies-mix-steps-after-missed-publish.md) | fixed | After one rank missed a `publish`, every whole reply mixed two steps |
| [51](bug-51-close-labels-later-state.md) | fixed | After `close()`, a reply named step 200 and held step 207 |
| [52](bug-52-last-step-wrong.md) | fixed | The last kept step had the wrong time, later edits or stale arrays |
| [53](bug-53-command-applied-to-copy.md) | fixed | A command was applied to a copy, and lost |
| [54](bug-54-write-to-misfit-array.md) | fixed | A write to an array that doesn't fit was applied to the wrong cells |
| [55](bug-55-region-write-misses-ghosts.md) | fixed | Region writes missed ghost points |
| [56](bug-56-late-parameters-differ.md) | fixed | Parameters differed between ranks that declared them at different steps |
| [57](bug-57-bounds-outlive-command.md) | fixed | A maximum missed a confirmed write |
| [58](bug-58-parameter-named-region.md) | fixed | Setting an array parameter named `region` killed the solver and every resume |
| [59](bug-59-clocks-round-apart.md) | fixed | A timed schedule aborted MPI if the ranks' clocks rounded apart |
| [60](bug-60-agree-in-reaction.md) | fixed | `agree` in a reaction or a handler ended the run |
| [61](bug-61-failed-reaction-loses-outcomes.md) | fixed | After one failed reaction, no command got an outcome |
| [62](bug-62-timed-action-misses-solver.md) | fixed | A timed action was applied, and never reached the solver |
| [63](bug-63-node-left-out-by-negative-zero.md) | fixed | A node that declared -0.0 was silently left out |
| [64](bug-64-compiled-swaps-only-warned.md) | fixed | A compiled solver that swapped pointers got stale replies, and only a warning |
| [65](bug-65-command-on-lent-array-dropped.md) | fixed | A command on a lent array was applied and dropped |
| [66](bug-66-swaps-not-found.md) | fixed | Swapped or replaced arrays didn't get the promised error |
| [67](bug-67-check-clears-dropped-array.md) | fixed | A command's check cleared the error of a dropped array |
| [68](bug-68-false-alarms.md) | fixed | Correct solvers got the error for a swapped or dropped array |
| [70](bug-70-fork-shares-arrays.md) | fixed | A forked child shared the solver's arrays |
| [72](bug-72-deleted-command-has-effects.md) | fixed | A `deleted` command still had its effects |
| [73](bug-73-scatter-clipped-on-resume.md) | fixed | A scatter was silently clipped after a resume with a narrower range |
| [75](bug-75-object-reads-as-absent.md) | fixed | An object read as absent while its node was frozen |
| [76](bug-76-where-misses-float32-no-data.md) | fixed | `where` couldn't leave out float32's no-data value |
| [77](bug-77-gap-region-stale-or-absent.md) | fixed | A gap's region was stale or absent |
| [78](bug-78-set-changes-dtype.md) | fixed | `set` changed an array parameter's dtype, and the run then ended |
| [79](bug-79-empty-from-threads.md) | fixed | `empty` from worker threads ended the run |
| [80](bug-80-emptied-slot-ends-run.md) | fixed | An emptied slot in a list of patches ended the run |
| [81](bug-81-arrays-read-while-not-looking.md) | fixed | C arrays were read while `looking` was false |
| [82](bug-82-exit-with-vote-under-way.md) | fixed | A solver that exited with a vote under way corrupted its heap |
| [83](bug-83-edit-with-tuple.md) | fixed | `edit` with a tuple of rows ended the run |
| [84](bug-84-bound-array-cannot-be-resized.md) | fixed | A bound array couldn't be resized |
| [85](bug-85-small-wrong-values.md) | fixed | `agree(-inf)` was NaN, and assigned parameters kept the wrong type |
| [86](bug-86-attach-leaks-communicators.md) | fixed | The 2,047th `attach` failed |
| [87](bug-87-gauges-share-an-id.md) | fixed | Saltmarsh's gauges shared an id |
| [88](bug-88-revoked-token-still-steers.md) | fixed | A revoked token still steered on a gateway with its own copy of the folder |
| [89](bug-89-one-row-scatter-overwrites-domain.md) | fixed | A DataArray one cell wide overwrote the whole domain |
| [90](bug-90-scatter-ignores-coordinates.md) | fixed | A scatter ignored coordinates that weren't named after their dimensions, and points' labels |
| [91](bug-91-scatter-ignores-system-packing-units.md) | fixed | A scatter took another coordinate system, packed numbers, no-data markers and other units as they were |
| [92](bug-92-polygon-reprojected-by-corners.md) | fixed | Polygons were reprojected by their corners only |
| [93](bug-93-longitudes-do-not-wrap.md) | fixed | Longitudes didn't wrap, so half of a region or a scatter was dropped |
| [94](bug-94-flag-zero-turns-it-on.md) | fixed | `--friction 0` turned the flag on, and wrote 0 to another parameter |
| [95](bug-95-shell-cuts-dashed-values.md) | fixed | The shell cut dashed values short, and swallowed a command's `--timeout` |
| [96](bug-96-truncated-geotiff-takes-its-name.md) | fixed | A truncated GeoTIFF replaced the good file, with exit status 0 |
| [97](bug-97-partial-gather-saved-as-whole.md) | fixed | A partial gather was saved as whole, over an existing file |
| [98](bug-98-old-budget-undoes-a-later-one.md) | fixed | An old `set_budget` undid a later, confirmed one |
| [99](bug-99-errors-deny-commands-that-apply.md) | fixed | Errors said "never applies" of commands that did |
| [100](bug-100-query-lacks-confirmed-command.md) | fixed | A shell or HTTP query went back to before its confirmed command |
| [101](bug-101-history-drops-newest.md) | fixed | The history dropped the newest commands |
| [102](bug-102-client-reaches-next-run-or-object.md) | fixed | A connection gathered from the next run, and an old handle queried the new object |
| [103](bug-103-tabs-defy-withdrawal-and-order.md) | fixed | A duplicated tab applied a withdrawn command, and two tabs reordered commands |
| [104](bug-104-outcome-replaces-answer-caption.md) | fixed | An outcome replaced an answer's step and its warning of a missing node |
| [105](bug-105-history-stops-under-old-schedule.md) | fixed | The console's history stopped once a pending schedule was 100 commands old |
| [106](bug-106-plain-geojson-on-rotated-mesh.md) | fixed | Plain GeoJSON selected nothing on a rotated-pole mesh |
| [107](bug-107-raster-shows-covered-cells.md) | fixed | A raster showed covered coarse cells |
| [108](bug-108-geotiff-loses-its-system.md) | fixed | A GeoTIFF lost its coordinate system |
| [109](bug-109-netcdf-placed-360-west.md) | fixed | A GIS placed a NetCDF export 360 to the west |
| [110](bug-110-nameless-http-command-applies-twice.md) | fixed | A repeated HTTP command with no name applied twice |
| [111](bug-111-groups-ignore-timeout.md) | fixed | Groups and `query_all` ignored their timeout |
| [112](bug-112-client-stays-on-failed-gateway.md) | fixed | Clients stayed on a gateway that was paused, or had lost a station |
| [113](bug-113-slow-subscriber-misses-end.md) | fixed | A slow subscriber never heard of the end |
| [114](bug-114-gather-lacks-last-kept.md) | fixed | `gather` lacked the `last_kept` that its error asked for |
| [115](bug-115-websocket-ignores-unknown-fields.md) | fixed | WebSocket ignored unknown fields |
| [116](bug-116-readout-of-another-cell.md) | fixed | The console's pointer showed another cell's value, or digits that it lacked |
| [117](bug-117-drawn-box-misses-top-face.md) | fixed | A box drawn in the console missed 3-D points on the top face |
| [118](bug-118-console-mislabels-values.md) | fixed | The console's tables and plots had wrong units, unmarked magnitudes and stale values |
| [119](bug-119-console-cannot-send-1e20.md) | fixed | The console couldn't send numbers near 1e20, and a typed `via` broke the map |
| [120](bug-120-console-smaller-faults.md) | fixed | The console's smaller faults |
| [122](bug-122-subscription-spins-gateway.md) | fixed | When a rank died, one subscription hung the gateway for ever |
| [123](bug-123-scatter-between-machines-spins-agents.md) | fixed | Between machines, one scatter stalled commands and left agents spinning |
| [124](bug-124-ctrl-c-kills-the-solver.md) | fixed | Ctrl-C killed the solver unsaved under `sh -c`, or behind `tee` |
| [125](bug-125-slurm-ends-gateway-first.md) | fixed | Slurm ended the gateway before the solver closed, and the replay was silently wrong |
| [126](bug-126-slurm-job-end-kills-gateway.md) | fixed | Every Slurm job's end killed its gateway |
| [127](bug-127-steering-kills-the-solver.md) | fixed | A full log disk, or a killed supervisor, killed the solver |
| [128](bug-128-rank-in-container-called-dead.md) | fixed | A rank in a container was called dead while alive, and alive while dead |
| [129](bug-129-large-answers-cut-node-off.md) | fixed | A large `query_all` or list cut its node off, and filled the agent or rank |
| [130](bug-130-slow-stock-view-cuts-node-off.md) | fixed | A slow stock view cut its node off |
| [131](bug-131-old-waits-freeze-gateway.md) | fixed | Waits for old commands froze the gateway, or took it to 1.2 GB |
| [132](bug-132-no-tls-with-conda-python.md) | fixed | With conda-forge's Python there was no TLS, and starts could hang |
| [133](bug-133-init-overwrites-etcd-key.md) | fixed | `init` overwrote the user's `etcd-key.pem` |
| [134](bug-134-torn-read-of-the-board.md) | fixed | A torn read of the board raised in an agent's thread |
| [135](bug-135-hung-run-unreadable.md) | fixed | A hung run's last kept step could not be read |
| [136](bug-136-one-own-view-ends-all.md) | fixed | One own view that raised ended all own views on its node |
| [137](bug-137-one-request-fills-gateway.md) | fixed | One request took a gateway to hundreds of MB |
| [138](bug-138-idle-charges-use-up-gateway.md) | fixed | Seven chunked requests, or 1,023 TLS connections, used up a gateway |
| [139](bug-139-zarr-gather-holds-whole-field.md) | fixed | A gather to Zarr held the whole field in memory |
| [141](bug-141-stall-names-no-node.md) | fixed | A stalled run with no `agree` named no node |
| [142](bug-142-emptied-shared-memory-hides-ranks.md) | fixed | Emptied shared memory hid ranks for good |
| [143](bug-143-false-exit-status.md) | fixed | `livesteer run` exited with 0 after a failed save, or having run nothing |
| [144](bug-144-slurm-warning-reaches-no-rank.md) | fixed | In a Slurm job, the scheduler's warning reached no rank |
| [145](bug-145-supervise-gives-up.md) | fixed | `--supervise` gave up after the folder was unreadable for a moment |
| [146](bug-146-one-port-given-twice.md) | fixed | A host named with and without its domain got one port twice |
| [147](bug-147-resume-ignores-budget.md) | fixed | `--resume` ignored `--budget`, or took a run that was only read |
| [149](bug-149-solver-forced-to-one-thread.md) | fixed | `livesteer run` forced the solver to one thread |
| [150](bug-150-slow-query-run-again.md) | fixed | A slow query was run again and again, unpriced |
| [151](bug-151-first-burst-stalls-solver.md) | fixed | A first burst of queries, or a gateway's restart, stalled the solver |
| [152](bug-152-burst-of-commands-at-one-step.md) | fixed | A burst of commands applied at one step, whatever it cost |
| [153](bug-153-schedules-ignore-budget.md) | fixed | Schedules added 41 to 74%, and their debt blocked `cancel` |
| [154](bug-154-local-agents-claim-spare-cores.md) | fixed | Agents on one machine all claimed a spare core |
| [155](bug-155-pause-charged-to-commands.md) | fixed | A paused rank was charged to commands |
| [156](bug-156-reactions-waits-effects-free.md) | fixed | Reactions, handlers' waits and effects were not charged |
| [158](bug-158-long-step-lifts-budget.md) | fixed | A long step switched the budget off |
| [159](bug-159-small-object-hides-large.md) | fixed | A small object hid the cost of a large one |
| [160](bug-160-costly-query-starved.md) | fixed | A costly query was starved for good |
| [161](bug-161-pipelining-client-starved.md) | fixed | A client that pipelines commands was starved for good |
| [162](bug-162-queries-hold-up-scatter.md) | fixed | Queries held up acked commands behind a scatter |
| [168](bug-168-netcdf-from-two-threads.md) | fixed | Several gathers to NetCDF at once killed the client |
| [169](bug-169-parameters-region-loses-system.md) | fixed | A region sent to a parameters object lost its coordinate system |
| [170](bug-170-unconvertible-geojson-taken-as-metres.md) | fixed | Standard GeoJSON that PROJ couldn't convert was taken as metres |
| [171](bug-171-stored-gather-reads-later-store.md) | fixed | A gather to Zarr gave a later gather's values once its store was overwritten |
| [172](bug-172-scatter-drops-mask.md) | fixed | A scatter of a netCDF4 variable, or of masked rows, wrote the fill value |
| [173](bug-173-window-gaps-scattered-as-zero.md) | fixed | A window of an int64 field, scattered back, overwrote the cells that it lacked |
| [174](bug-174-groups-ignore-incarnation.md) | fixed | HTTP groups and schedules ignored `incarnation` |
| [175](bug-175-stale-geotiff-sidecars.md) | fixed | Overwriting a GeoTIFF left the old overviews and statistics |
| [176](bug-176-npz-written-in-place.md) | fixed | `--out X.npz` wrote in place, so a full disk destroyed the earlier file |
| [177](bug-177-yt-guesses-units.md) | fixed | `to_yt` gave density in kg/m3 as g/m3 |
| [178](bug-178-duration-sent-as-nanoseconds.md) | fixed | A NumPy duration was sent as its count of nanoseconds |
| [179](bug-179-dotted-name-taken-for-value.md) | fixed | `wind.drag=2.5` was written, as text, to the first parameter |
| [180](bug-180-plus-sign-rounds-integer.md) | fixed | An integer beyond 2^53 with a plus sign was rounded |
| [181](bug-181-probe-on-edge-reads-cell-below.md) | fixed | A probe on a cell's low edge read the cell below |
| [182](bug-182-gather-fails-without-station.md) | fixed | A gather failed when its only station was lost for over a lease |
| [183](bug-183-resumed-run-called-ended.md) | fixed | A resumed run was called ended, by nodes that the resume had left out |
| [184](bug-184-lagging-node-left-out.md) | fixed | When the ranks answered, a node that lagged was left out of every reply |
| [185](bug-185-no-gather-over-slow-links.md) | fixed | When agents answered, no gather could begin over slow links |
| [186](bug-186-large-argument-read-only.md) | fixed | An own command's array arrived read-only once it was over 128 KiB |
| [187](bug-187-pause-ends-subscription.md) | fixed | A solver's long pause ended a subscription |
| [188](bug-188-step-min-ignored-after-resume.md) | fixed | After a resume, `step_min` with `seen` answered at once from an earlier step |
| [189](bug-189-http-repeat-refused-after-deletion.md) | fixed | An HTTP repeat of an applied command got a final refusal once its object was gone |
| [190](bug-190-export-of-lost-log-replaces-good-one.md) | fixed | An export of a log that was gone replaced the good export with an empty one |
| [191](bug-191-own-mpiexec-gets-the-signal.md) | fixed | With `livesteer run -- mpiexec ...`, a signal killed the ranks unsaved |
| [192](bug-192-second-job-on-existing-etcd.md) | fixed | With an existing etcd, a second job for a live run was let in |
| [193](bug-193-repeat-after-upgrade.md) | fixed | After the upgrade from 61162b4, the repeat of a logged command was refused for good |
| [194](bug-194-frozen-founder-keeps-log-closed.md) | fixed | Three healthy voters kept the log closed for good |
| [195](bug-195-folder-stall-freezes-gateway.md) | fixed | A stall of the shared folder froze the whole gateway |
| [196](bug-196-moved-run-loses-settings.md) | fixed | `init --resume` silently put the budget back to 5%, and dropped `--https` and `--own-cores` |
| [197](bug-197-status-hides-sick-etcd.md) | fixed | Status showed nothing wrong while etcd was full, or a member was dead |
| [198](bug-198-copied-authority-ignored.md) | fixed | After the upgrade, a gateway with its own folder refused all new tokens |
| [199](bug-199-old-token-refused-by-name.md) | fixed | After the upgrade, an old token was refused on the gateway's own machine |
| [200](bug-200-refused-certificate-called-lost-quorum.md) | fixed | A refused certificate was reported as a lost quorum if one endpoint was down |
| [201](bug-201-watcher-waits-for-catch-up.md) | fixed | After a resume, a client that only watched waited for other people's commands |
| [202](bug-202-watcher-unavailable-after-resume.md) | fixed | After a resume, a client that only watched got `Unavailable` for the whole catch-up |
| [203](bug-203-last-step-lost-if-agent-down.md) | fixed | The last step was lost if an agent was down at the close, or restarted after it |
| [204](bug-204-rolling-restart-deletes-real-disks.md) | fixed | Restarting the members one by one with the right `--data` deleted all three real disks |
| [205](bug-205-old-log-replays-new-ghost-rule.md) | fixed | A log of 61162b4 replayed to another state if points had periodic ghosts |
| [206](bug-206-demo-history-needs-mpi.md) | fixed | Without MPI, a demo's history couldn't be served as the manual says |
| [207](bug-207-lost-agent-keeps-old-budget.md) | fixed | A raised budget didn't reach the ranks while one agent was down |
| [208](bug-208-handlers-array-written-over-old.md) | fixed | A handler's new array was written over the old one |
| [209](bug-209-doubt-drops-command-on-resume.md) | fixed | On a resume, a false alarm of a swap dropped a confirmed command |
| [210](bug-210-returned-arrays-taken-for-swap.md) | fixed | `h, dye = set_up()` was taken for a swap |
| [211](bug-211-loop-variable-taken-for-swap.md) | fixed | Binding through a loop's variable was taken for binding before the swap |
| [212](bug-212-sub-cycled-compiled-field-refused.md) | fixed | A compiled solver that updates a field at every second step is refused |
| [213](bug-213-handlers-array-replaces-function.md) | fixed | A handler's new array silently replaced the solver's |
| [214](bug-214-write-to-refilled-buffer-lost.md) | fixed | `+=` through a function that refills one buffer was applied, and lost |
| [215](bug-215-moving-points-stale-at-close.md) | fixed | A solver that also set its table whenever looking closed with an old step |
| [216](bug-216-close-samples-too-little.md) | fixed | `close()` missed a change to a small area, or to another field |
| [217](bug-217-early-binding-missed-after-rest.md) | fixed | Binding before the swap was never found in a model that starts at rest |
| [218](bug-218-empty-array-taken-for-copy.md) | fixed | A new empty array was taken for a copy |
| [219](bug-219-function-called-at-every-step.md) | fixed | A bound function was called at every step, and not charged |
| [220](bug-220-first-step-drops-array.md) | fixed | An array that the first step dropped went unnoticed |
| [221](bug-221-python-314-never-watches-locals.md) | fixed | On Python 3.14 an array that was bound from a local variable was never watched |
| [222](bug-222-old-skip-turns-the-guard-off.md) | fixed | After any old skip, a start that lacked an object lost a confirmed command for good |
| [223](bug-223-closing-overtakes-the-solver.md) | fixed | Replays and resumes applied closing's commands before the solver's work of the last boundary |
| [224](bug-224-with-block-effects-come-late.md) | fixed | With a `with` block, a resumed run gets closing's effects a step later than its replay |
| [225](bug-225-early-end-says-applied.md) | fixed | A resume that closed before its first step, or with no gateway, left the history saying `applied` |
| [226](bug-226-slow-token-folder-locks-all-out.md) | fixed | On a slow file system, a gateway let nobody log in |
| [227](bug-227-script-trap-passed-over.md) | fixed | `livesteer run` passed over a job script's own trap |
| [228](bug-228-trapping-script-never-ends.md) | fixed | Behind a script that traps SIGTERM, a solver with no handler never ended |
| [229](bug-229-declared-polygons-refused.md) | fixed | A simulation's own polygons were refused on another datum than WGS 84 |
| [230](bug-230-round-position-reads-cell-below.md) | fixed | A probe at a round position read the cell below |
| [231](bug-231-sigterm-comes-twice.md) | fixed | Behind a wrapper that passes SIGTERM on, the solver got it twice, which cut its save short |
| [232](bug-232-workers-ended-with-solver.md) | fixed | Ctrl-C ended a solver's forked workers, which its save needed |
| [233](bug-233-slow-reader-loses-output.md) | fixed | A slow reader of `livesteer run` silently lost output |
| [234](bug-234-labels-dropped-in-series-and-lists.md) | fixed | Labels were dropped from a Series, a list of rows, and `set(field=, value=)` |
| [235](bug-235-scatter-stuck-after-emptied-memory.md) | fixed | An acked scatter never applied if shared memory was emptied on its way |
| [236](bug-236-action-put-off-stays-applied.md) | fixed | A timed action that a skip had put off stayed `applied` |
| [237](bug-237-stale-model-times.md) | fixed | After a skip that changed the timestep, outcomes kept the earlier attempt's model time |
| [238](bug-238-old-log-with-a-skip-replays-otherwise.md) | fixed | An earlier release's log in which a skip had let a rejected command apply replayed to another state |
| [239](bug-239-old-gauge-ids.md) | fixed | A Saltmarsh log of 8e7a9b2 with two default gauge ids in one group replayed to another checksum |
| [240](bug-240-revoke-trusts-a-gateway-that-is-down.md) | fixed | `token revoke` reported success while a gateway with its own folder was down |
| [241](bug-241-derived-fields-mixed-by-threads.md) | fixed | Two clients got each other's values of derived fields |
| [242](bug-242-local-run-loses-its-folder.md) | fixed | A local run took no more commands after a logout |
| [243](bug-243-four-voters-cannot-rejoin.md) | fixed | With four voters of five members, one that restarted could not rejoin |
| [245](bug-245-array-rounded-to-earlier-clients-type.md) | fixed | An array parameter was rounded to the type that an earlier client had sent |
| [246](bug-246-fraction-for-whole-parameter.md) | fixed | A solver that halved its own `dt=Param(60)` was ended at 7.5 |
| [247](bug-247-write-rejected-before-on-edit.md) | fixed | A write to a read-only array was rejected before `on_edit` could replace it |
| [248](bug-248-uncaught-reaction-error-no-outcome.md) | fixed | A reaction's uncaught error left its command with no outcome |
| [249](bug-249-moved-step-is-made-up.md) | fixed | Before a resumed run's first boundary, a moved command was given a step that it never had |
| [250](bug-250-export-replaces-another-runs.md) | fixed | An export replaced a fuller export of another run |
| [251](bug-251-stale-by-one-record.md) | fixed | Real disks were set aside for a log that lacked one acked record |
| [252](bug-252-takeover-cut-short.md) | fixed | A start after a takeover that was cut short skipped the move to a new file |
| [253](bug-253-stalled-folder-stops-both-marks.md) | fixed | A stalled run folder also stopped the mark beside the log |
| [254](bug-254-log-is-a-link.md) | fixed | A SQLite log that was a symbolic link stopped the gateway |
| [255](bug-255-member-said-to-wait.md) | fixed | Status said that a member was waiting long after it had joined |
| [256](bug-256-signed-out-tab-blocks-others.md) | fixed | A signed-out tab of the console blocked the browser's other tabs |
| [257](bug-257-own-output-charged-to-commands.md) | fixed | A solver's own output was charged to commands |
| [258](bug-258-loan-holds-up-ten-gauges.md) | fixed | After one costly query, its user could not read ten gauges |
| [259](bug-259-cancel-waits-behind-debt.md) | fixed | An acked `cancel` waited behind commands in debt |
| [260](bug-260-first-call-sets-price.md) | fixed | A handler's slow first call set its price |
| [261](bug-261-first-step-shown-before-its-objects.md) | fixed | A client that waited for a run's first step could be told that the run has no objects |
| [262](bug-262-no-frame-is-kept-again.md) | fixed | With dear upkeep, no frame was ever kept again |
| [263](bug-263-removed-member-called-damaged.md) | fixed | A member that had heard of its own removal had its sound disk called damaged |
| [264](bug-264-large-untimed-actions.md) | fixed | An untimed scheduled write was priced at 25 ms at most |
| [266](bug-266-cheap-call-prices-dear-burst.md) | fixed | One cheap call of a handler priced a burst of dear ones |
| [267](bug-267-closing-repeated-inside-publish.md) | fixed | Closing's commands were repeated inside `publish`, which lost a confirmed write |
| [268](bug-268-replay-closes-before-last-output.md) | fixed | A replay applies closing's commands before what the solver reads after `publish` |
| [269](bug-269-background-solver-killed-unsaved.md) | fixed | A script's background `mpiexec` or gfortran solver was killed unsaved |
| [270](bug-270-timed-solver-never-told.md) | fixed | Behind a trap and GNU `time`, Ctrl-C never reached the solver |
| [271](bug-271-exit-trap-confuses-signals.md) | fixed | Under `livesteer run`, a bash script's trap on EXIT was taken for a handler, or hid one |
| [272](bug-272-console-needs-raw-json.md) | fixed | The console needed `JSON.rawJSON`, which some of the documented browsers lack |
| [273](bug-273-slow-gateway-called-a-stranger.md) | fixed | The console called a gateway that was slow to read its tokens a stranger |
| [274](bug-274-plot-erased-when-point-moves.md) | fixed | A plot erased its trace when a point at rest started to move |
| [275](bug-275-on-edit-does-not-end-group.md) | fixed | An `on_edit` that raised didn't end a group of stock writes |
| [276](bug-276-array-fetched-on-an-effect.md) | fixed | A solver that fetches a handler's array on an effect saw the command fail, and its replay differed |
| [277](bug-277-on-edit-copy-passed-over.md) | fixed | A write missed the copy that `on_edit` made, if the field was bound to a function |
| [278](bug-278-output-dropped-on-nonblocking-pipe.md) | fixed | Output to a non-blocking pipe or terminal was dropped |
| [279](bug-279-array-takes-earlier-clients-type.md) | fixed | An array parameter with no default took the type that an earlier client had sent |
| [280](bug-280-large-arrays-acked-without-limit.md) | fixed | Commands with large arrays are acked faster than they apply |
| [281](bug-281-tuned-case-loses-its-frames.md) | fixed | The tuned case at 25 ms fell back to the ranks' answers |
| [283](bug-283-bounds-outlive-a-command-elsewhere.md) | fixed | A command ended `set_bounds` only on the ranks that it touched |
| [284](bug-284-free-slot-ends-a-sharing-run.md) | fixed | A static list with a `None` slot ended a run that shared any array |
| [285](bug-285-other-ranks-checkpoint-lacks-parameters.md) | fixed | With parameters on rank 0 only, another rank's checkpoint lost a confirmed `set` |
| [286](bug-286-seterr-fails-a-scatter.md) | fixed | The solver's `np.seterr` failed a stock scatter halfway |
| [287](bug-287-in-place-array-taken-for-swapped.md) | fixed | An array that was only updated in place was refused for good |
| [288](bug-288-patches-bound-one-by-one-forgotten.md) | fixed | A release, or a second bind of one patch, forgot a field's other patches |
| [289](bug-289-open-mpi-program-starts-as-copies.md) | fixed | `livesteer run --ranks 2` started a program built with Open MPI as two separate copies |
| [290](bug-290-withdrawal-timeout-promises-too-much.md) | fixed | A `withdraw()` that timed out said both "not known" and "will never apply" |
| [291](bug-291-certificate-lacks-full-name.md) | fixed | `ca.pem` didn't cover a gateway's full name |
| [292](bug-292-distant-link-never-opens.md) | fixed | A link with a round trip of over about 470 ms never opened |
| [293](bug-293-listing-drops-ranks-lock.md) | fixed | A rank that listed the run's processes counted as dead from then on |
| [294](bug-294-dead-run-acks-unpriced.md) | fixed | Commands sent to a dead run were acked whatever they cost |
| [295](bug-295-one-full-disk-refuses-arrays.md) | fixed | One gateway's full disk refused its clients' large arrays for good |
| [296](bug-296-no-listening-without-quorum.md) | fixed | A gateway that started while etcd had no quorum never listened |
| [297](bug-297-closed-terminal-ends-solver.md) | fixed | Closing the terminal ended the solver under `livesteer run` |
| [298](bug-298-large-whole-numbers-in-lists.md) | fixed | A list with a whole number of 2^63 or more was rounded |
| [299](bug-299-misspelt-parameter-becomes-a-value.md) | fixed | The shell took a misspelt parameter's name for a value |
| [300](bug-300-box-in-kilometres.md) | fixed | A box or point in km was taken for metres |
| [301](bug-301-table-with-unnamed-axes.md) | fixed | A table's positions were ignored if its axes had no names |
| [302](bug-302-scatter-on-edges.md) | fixed | Rounding chose a scatter's column where centres lay on its edges |
| [303](bug-303-stale-statistics-beside-netcdf.md) | fixed | A replaced NetCDF file kept the old one's statistics |
| [304](bug-304-websocket-follows-another-object.md) | fixed | A WebSocket subscription went on with an object that was declared in another way |
| [305](bug-305-help-becomes-the-last-run.md) | fixed | `livesteer run -- model.py --help` became the folder's last run |
| [306](bug-306-revocation-misses-a-moved-gateway.md) | fixed | `token revoke` reported success for a gateway that had moved to its own folder |
| [307](bug-307-old-failed-command-applies.md) | fixed | A command that had failed under 8e7a9b2, on its read-only array, applied in a replay |
| [308](bug-308-export-is-no-way-back.md) | fixed | The changelog's way back to 8e7a9b2 didn't work |
| [310](bug-310-first-delete-is-ambiguous.md) | fixed | A resumed solver's first `delete` was ignored, so new parameters got the old ones' values |
| [311](bug-311-fortran-locals-saved.md) | fixed | Under `-fno-automatic` the Fortran module kept its local arrays |
| [312](bug-312-whole-default-array-in-c.md) | fixed | In C and Fortran an array with a default of whole numbers refused fractions |
| [313](bug-313-float32-clock-runs-actions-late.md) | fixed | With a float32 clock, an action for time 0.7 ran a step late |
| [314](bug-314-python-keywords-in-c.md) | fixed | A C or Fortran command could not have an argument named `lambda` |
| [315](bug-315-old-job-overwrites-checkpoints.md) | fixed | A job that was taken over overwrote the live job's checkpoint with one that lacked a command |
| [316](bug-316-plain-copy-replays-nothing.md) | fixed | A plain copy of a live or crashed log replayed with no commands and no error |
| [317](bug-317-old-disk-lists-stale-schedules.md) | fixed | A lone gateway on an old disk listed a cancelled schedule until the nodes reported |
| [318](bug-318-gateway-killed-as-the-job-ends.md) | fixed | A gateway that was killed as the job got SIGTERM stayed down, so the last steps weren't saved |
| [319](bug-319-slow-arrays-hold-closing.md) | fixed | Arrays that came slowly held closing far beyond its 8 s |
| [320](bug-320-one-gateway-distrusts.md) | fixed | With three gateways, only the one that was shown a checkpoint from beyond the log distrusted it |
| [321](bug-321-polygon-silences-agent.md) | fixed | A gather's polygon could silence an agent for seconds |
| [322](bug-322-space-won-back-once.md) | fixed | Log members at their quota won back space only once |
| [323](bug-323-mistaken-start-rejects-for-good.md) | fixed | One start that lacked a command or a field turned a confirmed command into `rejected` for good |
| [324](bug-324-forked-child-closes-the-run.md) | fixed | A forked child's `sys.exit(0)` closed its parent's run |
| [325](bug-325-replay-after-chdir.md) | fixed | A replay lost its large arrays when the solver changed its folder |
| [326](bug-326-first-steps-skip-overload.md) | fixed | Schedules that applied as an attempt began skipped the check for overload |
| [327](bug-327-crowd-refuses-newcomer.md) | fixed | A crowd's overload left nothing for a newcomer |
| [328](bug-328-closing-deletes-next-owners-journal.md) | fixed | Without shared locks, a gateway that paused as it closed deleted the next owner's `-wal` file |
| [329](bug-329-skipped-step-hides-closing.md) | fixed | A skipped command's old step could hide from a resume the commands that its checkpoint lacked |
| [330](bug-330-slow-view-stops-queries.md) | fixed | One slow view stopped everybody's queries for 14 s |
| [331](bug-331-watching-a-rhythm-costs-too-much.md) | fixed | Watching compiled fields that change at every fourth step added 13 to 16% |
| [332](bug-332-second-sigterm-in-a-job.md) | fixed | A scheduler's SIGTERM to the whole job reached the solver twice |
| [333](bug-333-scatter-through-a-slow-tunnel.md) | fixed | A scatter through a slow tunnel started over without end |
| [334](bug-334-default-fill-is-scattered.md) | fixed | NetCDF's default fill was scattered as data |
| [335](bug-335-shell-gather-lacks-last-kept.md) | fixed | The shell couldn't gather a dead run's last kept step |
| [336](bug-336-console-history-misses-a-revision.md) | fixed | The console's history kept an outcome that a resume had revised |
| [337](bug-337-group-taken-back-after-a-reaction.md) | fixed | A failed group's stock write was taken back, though a reaction had spread it |
| [340](bug-340-device-copy-fails-its-command.md) | fixed | A handler that changed a device and bound a new host copy was `failed` |
| [341](bug-341-start-up-delete-loses-values.md) | fixed | A start-up that deleted a name before declaring its parameters lost confirmed values on a resume |
| [342](bug-342-old-log-replays-short.md) | fixed | A log of 8e7a9b2 that lacked a command's step replayed to another state, with only a warning |
| [343](bug-343-giving-up-needs-a-restart.md) | fixed | Deleting the marks, as the manual said, didn't let a run go back to an older log |
| [344](bug-344-hung-step-lost-after-a-logout.md) | fixed | A hung run's last step was lost if shared memory was emptied and its agent restarted |
| [345](bug-345-unfit-array-rejects-for-good.md) | fixed | One start with a read-only array rejected a confirmed write for good |
| [346](bug-346-second-sigterm-behind-timeout.md) | fixed | Behind `timeout`, a script's solver got SIGTERM twice |
| [347](bug-347-paused-reader-hangs-the-solver.md) | fixed | A script that was paused while it read a named pipe hung its solver |
| [348](bug-348-job-outlives-a-killed-rank.md) | fixed | When a rank was killed under MPICH, the other ranks sometimes ran on for ever |
| [349](bug-349-script-goes-on-after-a-failed-save.md) | fixed | Some scripts went on after their solver had failed to save, and the status was 0 |
| [350](bug-350-state-in-a-temporary.md) | fixed | A solver whose state was in a temporary at every other step got stale replies |
| [351](bug-351-replaced-patch-not-checked.md) | fixed | A patch that was put in a bound list escaped the checks of binding |
| [352](bug-352-long-error-hides-fate-of-group.md) | fixed | A handler's long error hid that its group was taken back |
| [353](bug-353-trap-and-launcher-both-signal.md) | fixed | A script's trap told its solver and ended, and the launcher told it again |
| [354](bug-354-solver-without-handler-killed-while-saving.md) | fixed | As a whole job ended, a solver that had dropped its handler was killed while it saved |
| [355](bug-355-warning-comes-twice.md) | fixed | A warning to a whole job reached the solver twice |
| [356](bug-356-killed-script-counts-as-success.md) | fixed | When a scheduler's SIGTERM killed the script and the save failed, the status was 0 |
| [357](bug-357-large-declarations-never-shown.md) | fixed | A run with very large declarations was never shown |
| [358](bug-358-late-command-overtakes-a-saved-action.md) | fixed | In a resume, a command that had come too late undid a saved action |
| [359](bug-359-old-job-with-a-skipped-command.md) | fixed | A job that was taken over with a `skip` replaced the live job's checkpoint |
| [360](bug-360-dead-run-shuts-out-others.md) | fixed | One client's commands filled a dead run's allowance, and shut out the others |
| [361](bug-361-second-sigterm-after-inner-timeout.md) | fixed | A solver gets a second SIGTERM if its job script ends after an inner `timeout` |
| [362](bug-362-equal-nameless-commands.md) | fixed | Nameless commands that were never answered applied twice |
| [363](bug-363-other-positions-in-kilometres.md) | fixed | More positions in kilometres were taken for metres |
| [364](bug-364-typed-numbers-misread.md) | fixed | The shell misread `1e-400` and `1,000` |
| [365](bug-365-depths-scattered-as-heights.md) | fixed | Depths were scattered as heights |
| [366](bug-366-watch-silent-after-a-death.md) | fixed | `watch` said nothing after a rank died |
| [367](bug-367-skipped-counts-steps-that-never-were.md) | fixed | `skipped` counted steps that never were |
| [368](bug-368-figures-of-an-unread-log.md) | fixed | A gateway that hadn't read its log gave an empty log's budget and counts |
| [369](bug-369-taken-back-on-other-ranks.md) | fixed | A replay on other ranks kept a write that the run had taken back, or the reverse |
| [370](bug-370-command-for-a-new-object.md) | fixed | A resume applied a command before its new object was declared |
| [371](bug-371-takeover-behind-a-cut-gateway.md) | fixed | A gateway that was cut off from the stations let a second job take a live run over |
| [372](bug-372-http-gather-goes-back.md) | fixed | A gather over HTTP went back in time |
| [373](bug-373-dropped-answer-counts-as-sent.md) | fixed | A nameless command applied twice across a clean restart |
| [374](bug-374-audit-passes-over-nan.md) | fixed | Bounds that passed over NaN hid a blow-up from `max` for good |
| [375](bug-375-idle-write-ends-the-watch.md) | fixed | A write that changed nothing ended the kernel's watch on a static field for good |
| [376](bug-376-newcomer-waits-in-crowd.md) | fixed | Forty callers' overload left nothing for a newcomer |
| [377](bug-377-write-overtakes-a-confirmed-effect.md) | fixed | A resume applied a write before the effect of a command that its sender had seen applied |
| [378](bug-378-dropped-array-parameter.md) | fixed | A resume that no longer declared an array parameter failed every `set` of the others |
| [379](bug-379-old-scatter-first-ran-by-the-new-rule.md) | fixed | A scatter that 8e7a9b2 had scheduled ran by the new rule for edges, and replayed by the old |
| [380](bug-380-upgraded-run-and-replay-gave-an-array-other-types.md) | fixed | After the upgrade, a run and its replay gave an array parameter different types |
| [381](bug-381-nameless-commands-on-a-slow-folder.md) | fixed | On a slow folder, a nameless command applied twice after a restart, or a new one was refused |
| [382](bug-382-resume-without-an-array-parameter.md) | fixed | A resume that no longer declared an array parameter failed every `set` |
| [383](bug-383-action-ran-a-step-early-on-a-whole-clock.md) | fixed | With a clock in whole seconds, an action ran a step before its moment |
| [384](bug-384-group-went-on-after-a-failed-write.md) | fixed | A group went on after its stock write had failed |
| [385](bug-385-old-write-becomes-missed.md) | fixed | A resume changed the outcome of an old write from `applied` to `missed` |
| [386](bug-386-old-closings-effects-in-a-replay.md) | fixed | A replay of an old log gives the last step the effects of closing's commands |
| [387](bug-387-attempt-number-is-misread.md) | fixed | After going back to an older log, the only job could take no checkpoint |
| [388](bug-388-unused-slot-of-another-type.md) | fixed | A list's unused slot of another dtype made its field fail |
| [389](bug-389-held-group-gets-sighup.md) | fixed | A solver behind `timeout` died of SIGHUP when its script ended |
| [390](bug-390-background-taken-for-foreground.md) | fixed | A background solver in a pipe or subshell got SIGTERM from both the launcher and its trap |
| [391](bug-391-trap-waits-for-a-paused-script.md) | fixed | `run` hung when a script with a trap ran its solver through an inner script |
| [392](bug-392-time-limit-misses-the-solver.md) | fixed | A solver that `timeout` hadn't reached ran on for good |
| [393](bug-393-launcher-steals-a-pipe.md) | fixed | The launcher took half of what a solver wrote to `<(...)` |
| [394](bug-394-next-line-behind-a-program.md) | fixed | After SIGTERM, a script's next line ran under dash, `time` or `flock` |
| [395](bug-395-adopted-solver-stays-a-zombie.md) | fixed | A trap that polled for its solver's end waited for good |
| [396](bug-396-python-without-pipe-sizes.md) | fixed | `livesteer run` failed on a Python that lacks `F_SETPIPE_SZ` |
| [397](bug-397-checkpoint-needs-a-thread.md) | fixed | `checkpoint()` raised where no thread could start, and nothing was saved |
| [398](bug-398-queued-command-outlives-its-token.md) | fixed | A command that was waiting for its turn was logged after its token's revocation |
| [399](bug-399-localhost-shares-a-port.md) | fixed | `init --gateway-hosts localhost` gave the gateway the station's port |
| [400](bug-400-gzip-dies-before-the-solver.md) | fixed | In `solver \| gzip`, Ctrl-C killed gzip, and so the solver's save |
| [402](bug-402-takeover-during-a-long-step.md) | fixed | With an agent down, a second job took over one that was only in a long step |
| [403](bug-403-point-in-its-own-unit.md) | fixed | A point in its parameter's own unit, such as m/s, was refused |
| [404](bug-404-refusals-with-no-upgrade-step.md) | fixed | Three new refusals had no step in the changelog |
| [405](bug-405-timeout-that-preserves-status.md) | fixed | Behind `timeout --preserve-status`, a script's solver got a second SIGTERM at the limit |
| [406](bug-406-old-command-failed-otherwise-in-its-replay.md) | fixed | An old command that first ran after the upgrade failed at another line in its replay |
| [407](bug-407-taking-back-wrote-stale-values.md) | fixed | Taking a group back wrote stale values over those that `on_edit` had fetched |
| [409](bug-409-commands-wait-for-an-undone-step.md) | fixed | After a `skip` had moved an action earlier, new commands waited for its old step |
| [410](bug-410-old-job-saves-after-closing.md) | fixed | After `close()`, only rank 0 of a job that was taken over refused its checkpoint |
| [411](bug-411-only-the-feeder-is-told.md) | fixed | In `zcat forcing.gz \| solver`, only zcat got SIGTERM |
| [412](bug-412-timed-background-solver-told-twice.md) | fixed | A background solver behind `timeout`, or a slow trap, got SIGTERM twice |
| [413](bug-413-held-group-further-down.md) | fixed | A solver behind a `timeout` in a subshell died of SIGHUP |
| [414](bug-414-timeout-that-names-sigterm.md) | fixed | Behind `timeout -s TERM`, a script's solver got a second SIGTERM at the limit |
| [415](bug-415-gzip-behind-tee.md) | fixed | In `solver \| tee >(gzip)`, gzip died with the solver's signal |
| [416](bug-416-parted-folder-exports-short.md) | fixed | A folder copied without its `-wal` file and marks exported with no error |
| [417](bug-417-result-replaces-step-in-npz.md) | fixed | A view's result named `step` replaced the reply's in an `.npz` |
| [418](bug-418-move-misses-a-gateway-with-data.md) | fixed | `init --resume` moved a run whose gateway was running with `--data` |
| [419](bug-419-run-after-a-demo-on-etcd.md) | fixed | `run --resume` refused a demo on etcd, and would have named a stale log |
| [420](bug-420-two-voters-after-a-restart.md) | fixed | After a restart, losing one of the first two voters stops commands |
| [421](bug-421-last-kept-of-an-ended-run.md) | fixed | `last_kept` was ignored on a resume that ended before catching up |
| [422](bug-422-subscriber-misses-closings-commands.md) | fixed | A subscriber that had the last step never saw closing's commands |
| [423](bug-423-group-fails-elsewhere.md) | fixed | A group that failed at another of its commands on a resume kept its old outcome |
| [424](bug-424-python-driver-runs-on.md) | fixed | After SIGTERM, a Python driver went on to its next case |
| [425](bug-425-driver-sees-its-shell-die.md) | fixed | A Python driver reported a good save as a failure |
| [427](bug-427-scheduled-group-fails-elsewhere.md) | fixed | A scheduled group that fails at another command on a resume keeps its old outcome |
| [428](bug-428-driver-with-numpy-runs-on.md) | fixed | A Python driver that imports NumPy, or sets a timeout, still runs on after SIGTERM |
| [429](bug-429-repaired-handler-is-taken-back.md) | fixed | A group is taken back again on a resume, though its changed handler now builds on the write |
| [430](bug-430-repeat-behind-a-voided-note.md) | fixed | A nameless command applied twice across kills of its gateway |
| [431](bug-431-labelled-point-read-backwards.md) | fixed | A point labelled y, x was read as x, y |
| [432](bug-432-mirror-misses-a-refilled-row.md) | fixed | A lent static field missed a row that was freed and refilled between two kept steps |
| [433](bug-433-child-steps-but-cannot-close.md) | fixed | A forked child could run the loop, but its `close()` did nothing |
| [434](bug-434-tests-share-a-port.md) | fixed | A test waited 120 s for a run whose station had never listened |
| [435](bug-435-closed-job-replaces-a-checkpoint.md) | fixed | A job that had closed replaced the checkpoint of one that had since resumed |
| [436](bug-436-closing-misses-arrays-under-data.md) | fixed | With etcd and `--data`, closing with no gateway left out commands with large arrays |
| [437](bug-437-sweep-goes-on-in-a-deleted-object.md) | fixed | `publish` raised after an object in shared memory had been deleted |
| [438](bug-438-second-agree-overrules-looking.md) | fixed | A second `agree` made a boundary read arrays that the solver had been told not to bind |
| [439](bug-439-python-driver-hides-a-swap.md) | fixed | A compiled solver that swaps pointers got stale replies if a Python script drove it |
| [440](bug-440-publish-leaves-a-number-cached.md) | fixed | `livesteer_get` gave the old value after `publish` had repeated a closing's command |
| [441](bug-441-group-goes-on-past-a-deleted-object.md) | fixed | A group whose reaction deleted an object said that all its commands ran |
| [442](bug-442-signal-by-name-comes-twice.md) | fixed | `pkill -f solver.py` gave the solver two SIGTERMs |
| [443](bug-443-hold-is-out-of-step-with-the-trap.md) | fixed | The launcher's hold took a second from a trap's grace, and ended before an inner script's trap |
| [444](bug-444-refused-array-is-taken-in-a-repeat.md) | fixed | A resume or replay took a handler's array that the run had refused, and lost later writes |
| [445](bug-445-groups-verdict-is-lost-with-its-error.md) | fixed | A replay on other ranks took back a write that the run had kept |
| [446](bug-446-subscription-follows-its-callers-list.md) | fixed | A subscription followed later changes to the list that gave its region |
| [447](bug-447-pint-powers-refused.md) | fixed | A Pint quantity in the right unit was refused if the unit had a power |
| [448](bug-448-console-drops-line-breaks.md) | fixed | The console dropped the line breaks of a text argument's default |
| [449](bug-449-group-said-to-touch-nothing.md) | fixed | A group that changed the run was headed 'touched nothing' |
| [450](bug-450-old-revocation-not-spread.md) | fixed | A token that 8e7a9b2 had revoked still steered at a gateway with its own folder, and couldn't be revoked again |
| [451](bug-451-gateway-opens-a-parted-log.md) | fixed | A gateway opened a log that had been copied without its `-wal` file and its marks |
| [453](bug-453-subscription-outlives-a-full-memory.md) | fixed | Subscriptions never ended if shared memory was full at the last step |
| [454](bug-454-save-to-a-pipe-cut.md) | fixed | Under a Python driver, a save to a pipe is cut short after SIGTERM |
| [455](bug-455-two-commands-under-a-driver.md) | fixed | With two commands under a Python driver, a failed save gives status 0, or the slower is cut short |
| [456](bug-456-delayed-trap-finds-no-solver.md) | fixed | A trap that is made to wait finds its solver gone |
| [457](bug-457-driver-misses-last-output.md) | fixed | A Python driver never reads its solver's last output after SIGTERM |
| [458](bug-458-read-after-close-takes-values-back.md) | fixed | Reading a field after `close()` takes a command's values out of the solver's array |
| [459](bug-459-resume-forgets-fetches.md) | fixed | A resume forgets that the solver fetches a field, so a handler's new array ends otherwise |
| [460](bug-460-leaderless-group-hangs-run.md) | fixed | `run` never ends if its script leaves a rank in a group whose leader has gone |
| [461](bug-461-solver-awaits-paused-driver.md) | fixed | A solver that computes until its Python driver answers never ends after SIGTERM |
| [462](bug-462-long-reason-taken-for-another.md) | fixed | A group that fails with a long message is taken back in a replay, though the run kept it |
| [463](bug-463-sighup-in-a-turn.md) | fixed | A saving solver behind `timeout` dies of SIGHUP when its Python driver ends |
| [464](bug-464-stored-array-never-arrives.md) | fixed | A handler that assigns a stored array is `applied`, but the solver never gets it |
| [465](bug-465-dead-learner-blocks-a-restart.md) | fixed | If the third log member dies while it copies, a restart of another stops commands |
| [467](bug-467-looking-asked-twice.md) | fixed | If `looking` is asked after each of two `agree` calls, confirmed writes are lost |
| [468](bug-468-variable-scattered-untransposed.md) | fixed | An xarray Variable with dimensions (x, y) was scattered untransposed |
| [469](bug-469-empty-client-named-true.md) | fixed | An empty client= in a query string became the name 'true' |
| [470](bug-470-netcdf-default-fill.md) | fixed | Integers equal to NetCDF's default fill read as no data in exports |
| [471](bug-471-window-lacks-its-offset.md) | fixed | A 3-D window's to_xarray() did not say where it cuts |
| [472](bug-472-csv-omits-total.md) | fixed | The console's CSV of a cut list omitted its total |
| [473](bug-473-early-fetches-walk-the-stack.md) | fixed | Before an object's first boundary, each fetch or edit walks the solver's stack |
| [474](bug-474-failing-slow-view-unbounded.md) | fixed | A slow view that raises is lent time without limit |
| [475](bug-475-old-pair-cannot-reopen.md) | fixed | Two log members that wrote about 128 MB without the third can't reopen the log |
| [476](bug-476-nested-slow-view-unbounded.md) | fixed | On a nested mesh, a slow view is lent time without limit |
| [477](bug-477-abandoned-slow-view-unbounded.md) | fixed | A slow call of a cheap view is lent time without limit if its client disconnects |
| [478](bug-478-second-voter-of-a-closed-log.md) | fixed | If the founder stops before the log opens, the second voter can't restart it |
| [479](bug-479-refused-gather-outlasts-its-timeout.md) | fixed | A gather that the queue refused was asked again for up to 900 s, whatever its timeout |
| [480](bug-480-netcdf-variable-scattered-plain.md) | fixed | A netCDF4 Variable was scattered as a plain array, so transposed or upside down |
| [481](bug-481-websocket-subscription-never-ends.md) | fixed | A WebSocket subscription never ended if the run's last step could not be shown |
| [482](bug-482-late-revocation-takes-new-token.md) | fixed | A gateway that was paused during a revocation revoked the user's next token |
| [483](bug-483-named-box-and-listed-layers.md) | fixed | A box given as a named tuple, or a list of (x, y) layers, was applied to other cells |
| [484](bug-484-map-csv-omits-total.md) | fixed | The CSV of the console's map held 10,000 of 12,000 points, and didn't say so |
| [485](bug-485-taking-back-touches-deleted-memory.md) | fixed | Taking a group back touched the memory of an object that had been deleted |
| [486](bug-486-fortran-without-realloc-lhs.md) | fixed | The Fortran module failed under `-fno-realloc-lhs` |
| [487](bug-487-binding-after-apply-loses-commands.md) | fixed | A solver that binds a new array only after `apply` loses commands, with no error |
| [488](bug-488-no-objects-after-emptying.md) | fixed | If shared memory was emptied just before an attempt's first step, clients were told that the run had no objects |
| [489](bug-489-functions-that-fetch-hang-a-command.md) | fixed | A command hung the solver if two fields' functions read a third from the object |
| [490](bug-490-doubtful-command-before-the-step-seen.md) | fixed | A command in doubt was logged after the resume, and applied before the step that its sender had seen |
| [491](bug-491-second-cancel-applies.md) | fixed | After a resume from the very step of a cancel, a second cancel was `applied` |
| [492](bug-492-tiles-leave-a-seam.md) | fixed | A DataArray that was scattered in adjacent parts left a column unwritten |
| [493](bug-493-fortran-text-relocation.md) | fixed | The Fortran module for MPI needed a text relocation |
| [494](bug-494-float32-corners-shift-columns.md) | fixed | A scatter with 32-bit coordinates skipped a column and shifted the others |
| [495](bug-495-cycle-loses-a-command-on-a-resume.md) | fixed | A solver that deletes and declares an object in each cycle lost an acked write on a resume |
| [496](bug-496-actions-receipts-overwritten.md) | fixed | After a gateway's outage, actions that had run stayed `scheduled` in the history |
| [497](bug-497-index-differs-after-a-skip.md) | fixed | After a skip, a replay gives an action another `steering.index` |
| [498](bug-498-netcdf-masking-turned-off.md) | fixed | With masking or scaling turned off, a netCDF4 Variable's gaps and packed numbers were scattered as data |
| [499](bug-499-cycle-still-loses-an-acked-write.md) | fixed | A cyclic solver's resume still drops an acked write, with no refusal |
| [500](bug-500-labels-down-a-table.md) | fixed | Points were read by position if their labels ran down a table, or were in a coordinate that is no index |
| [501](bug-501-geotiff-lacks-its-offset.md) | fixed | A 3-D window's GeoTIFF didn't say where it cuts |
| [502](bug-502-timeout-kills-before-its-limit.md) | fixed | After SIGTERM, `timeout -k` under a trap killed a saving solver before its limit |
| [503](bug-503-exact-coordinates-moved.md) | fixed | A DataArray with exact 32-bit coordinates was moved by half a metre |
| [504](bug-504-packed-coordinates.md) | fixed | Coordinates that were still packed were taken as positions |
| [505](bug-505-upright-box-refused.md) | fixed | On a 2-D mesh, a box named (xmin, zmin, xmax, zmax) was refused |
| [506](bug-506-one-slow-call-holds-all-views.md) | fixed | One call of a slow view has everybody's own views refused |
| [507](bug-507-slow-etcd-never-rejoins.md) | fixed | A log member whose etcd takes over 3 s to start never rejoined |
| [508](bug-508-schedules-refused-in-a-long-step.md) | fixed | In a long step, a schedule was refused once 458 commands of any kind were waiting |
| [509](bug-509-timed-wrappers-helper-hangs-run.md) | fixed | `run` never ends if a wrapper under `timeout` leaves a helper behind |
| [510](bug-510-held-view-blocks-stock-queries.md) | fixed | A view that is held back blocks its connection's stock queries |
| [511](bug-511-waiting-view-counts-as-slow.md) | fixed | Polling a cheap view during one slow call has all own views refused |
| [512](bug-512-upright-box-read-as-flat.md) | fixed | On a 3-D mesh, a box named (xmin, zmin, xmax, zmax) was applied as x and y |
| [513](bug-513-late-gateway-holds-a-new-command.md) | fixed | A gateway that was frozen through a resume held a new command for the old attempt's step |
| [514](bug-514-timed-job-in-a-loop-told-twice.md) | fixed | A background `timeout` that kept its script's input lost its solver's save |
| [515](bug-515-helper-beside-a-late-rank-hangs-run.md) | fixed | `run` doesn't end if a timed wrapper leaves both a rank and a helper behind |
| [516](bug-516-steady-new-array-is-refused.md) | fixed | A field was refused for good after a handler had given the solver a steady new array |
| [517](bug-517-timed-out-view-counts-as-slow.md) | fixed | A cheap view that times out behind one slow call has all own views refused |
| [518](bug-518-action-deleted-on-a-prediction.md) | fixed | After a resume, a waiting action ends as `deleted` though its object is still there |
| [519](bug-519-index-after-a-skip-in-an-upgraded-run.md) | fixed | In an upgraded run, `steering.index` differs from the replay's after a skip and a second resume |
| [520](bug-520-write-reaches-the-earlier-object.md) | fixed | A write for a later object reaches the earlier one, if a resume skips the replacing command |
| [521](bug-521-later-commands-read-both-arrays.md) | fixed | After a handler has replaced a steady field's array, each later command reads both arrays |
| [522](bug-522-new-patch-overwrites-stored-one.md) | fixed | A handler's list with some new patches overwrites the stored ones |
| [523](bug-523-fortran-error-is-empty.md) | fixed | Under `-fno-automatic`, the Fortran module's error messages are empty |
| [524](bug-524-applied-action-becomes-rejected.md) | fixed | An action that the history showed as `applied` became `rejected` after a crash |
| [525](bug-525-adding-the-time-reorders-a-replay.md) | fixed | Giving `apply` the time reorders a timed action in the replay of an earlier log |
| [526](bug-526-backlog-behind-a-reaction.md) | fixed | Acked commands pile up behind a reaction that runs once a step |
| [527](bug-527-coarse-scatter-changes-its-integral.md) | fixed | A scatter no finer than the mesh could change its integral and be `applied` |
| [528](bug-528-query-leaves-out-unknown-ids.md) | fixed | A query by ids leaves out those that name no point |
| [529](bug-529-last-on-some-ranks-hangs.md) | fixed | Passing `last` on only some ranks hung the job |
| [530](bug-530-false-seen-holds-up-commands.md) | fixed | In a resumed run, a `seen` that is far ahead holds up everybody's later commands |
| [531](bug-531-skip-outlasts-a-stopped-resume.md) | fixed | A resume with `skip` that then stops has saved the skip for good |
| [580](bug-580-update-lacks-confirmed-command.md) | fixed | A pushed update could lack its client's confirmed command |
| [581](bug-581-clean-end-gives-status-9.md) | fixed | A run that was asked to end could be killed as it exited |
| [620](bug-620-marks-that-lack-an-ack.md) | fixed | Two members reopened the log without an acked command that no mark had |
| [700](bug-700-setter-drops-edits.md) | fixed | With a setter, a handler's write was dropped or undone |
| [701](bug-701-put-back-invents-values.md) | fixed | Putting a gather back wrote invented values |
| [702](bug-702-thin-write-hidden-in-part.md) | fixed | A thin write that finer cells hid in part was `applied` |
| [703](bug-703-add-doubles-on-shared-memory.md) | fixed | `add` doubled on faces that two patches kept in one memory |
| [704](bug-704-extreme-scatter-ends-the-job.md) | fixed | A scatter over a vast or very thin box ended the job, and each resume |
| [705](bug-705-library-error-ends-the-job.md) | fixed | A write that another library refused ended the job |
| [706](bug-706-short-staggered-array-fits.md) | fixed | An array on faces passed as fitting if it had the cells' shape |
| [707](bug-707-group-copies-the-field.md) | fixed | A group kept a copy of the whole field for each write |
| [709](bug-709-repeat-by-id-reaches-another-point.md) | fixed | A resume on other ranks repeated a write by id on another point |
| [710](bug-710-cancel-of-an-ended-series.md) | fixed | Cancelling a series that had run out was `applied` |
| [711](bug-711-reaction-beyond-per-step.md) | fixed | A reaction ran more often than `per_step` |
| [712](bug-712-follow-ends-a-coupled-job.md) | fixed | `follow` ended the job if only some ranks had the parameter |
| [713](bug-713-shell-status-after-a-failure.md) | fixed | The shell exited with 1 for a failed command that had changed the run |
| [714](bug-714-revision-keeps-old-shortfall.md) | fixed | After a skip, a `partial` outcome kept the abandoned past's shortfall |
| [715](bug-715-repeat-after-a-restore-applies-twice.md) | fixed | A repeated HTTP command applied twice after a restore |
| [716](bug-716-restore-reuses-indices.md) | fixed | After a restore, an old ack stood for another's command |
| [718](bug-718-revisions-overwritten.md) | fixed | Revised outcomes were lost while a gateway was away |
| [719](bug-719-slow-rank-taken-for-stuck.md) | fixed | A handler's error ends the job if another rank is only slow |
| [720](bug-720-longjmp-skips-destructors.md) | fixed | A call that fails in a C++ callback skips its destructors |
| [721](bug-721-setter-with-no-patches.md) | fixed | With a setter, `edit` failed on a rank that had no patches |
| [722](bug-722-put-back-after-deep-coarsening.md) | fixed | After a deep coarsening, a gather that was put back left cells on its edge alone |
| [740](bug-740-clean-end-loses-final-maps.md) | fixed | A run that ended well lost its final maps |
| [741](bug-741-restarted-gateway-skips-last-records.md) | fixed | A restarted gateway never fetched the last recorded steps |
| [742](bug-742-resume-wipes-records-on-nodes.md) | fixed | With three gateways, a waiting resume wiped steps that the nodes still held |
| [743](bug-743-failed-start-hides-records.md) | fixed | A start that failed before its first step hid all that was recorded |
| [744](bug-744-reused-name-hides-its-past.md) | fixed | A reused name hid the earlier order's data, or showed it as the new one's |
| [746](bug-746-track-lacks-steps-and-looks-whole.md) | fixed | A track that lacked steps looked whole, and its durations shrank |
| [747](bug-747-paused-track-is-behind.md) | fixed | In a pause, a track was a step behind, and lacked a confirmed command |
| [748](bug-748-alarm-with-no-cell.md) | fixed | An alarm with no cell to test was armed, and missed nothing |
| [749](bug-749-alarms-in-a-branch.md) | fixed | In a what-if, an alarm acted late, never, or with no cause |
| [750](bug-750-low-disk-disarms-alarms.md) | fixed | With under 256 MiB free, alarms didn't act and nothing could be read |
| [751](bug-751-restored-orders-disagree.md) | fixed | After a restore, the gateway's orders were not the run's |
| [752](bug-752-duration-saved-as-dates.md) | fixed | A duration was saved as a date |
| [753](bug-753-full-store-cannot-shrink.md) | fixed | A smaller `--store-size` freed no space |
| [754](bug-754-reads-wait-with-no-ranks.md) | fixed | With no ranks, the lists of objects and orders waited in vain |
| [755](bug-755-branch-checkpoint-newer-than-log.md) | fixed | A branch of a live run had a checkpoint newer than its log |
| [757](bug-757-orders-are-thinned.md) | fixed | At the default budget, tracks miss peaks and alarms miss steps |
| [758](bug-758-track-denied-while-catching-up.md) | fixed | A logged track was denied while a resume caught up |
| [759](bug-759-old-gateway-deletes-stores-journal.md) | fixed | A gateway that had been taken over deleted the store's journal as it exited |
| [760](bug-760-dear-track-swings-the-overhead.md) | fixed | With a dear track, the overhead swings past the budget |
| [761](bug-761-resume-repeats-a-firing-with-no-cause.md) | fixed | A resume that skips an alarm's cause repeats its action |
| [763](bug-763-forget-with-an-agent-down-loses-final-maps.md) | fixed | Tracks that are forgotten while an agent is down can lose their final maps |
| [764](bug-764-second-resume-loses-a-track.md) | fixed | A second resume from an old checkpoint left a track incomplete |
| [780](bug-780-old-gateway-acks-after-a-move.md) | fixed | A gateway that was cut off during a move acked commands that never applied |
| [781](bug-781-redone-restore-leaves-two-logs.md) | fixed | A restore that was done again left two logs that acked |
| [782](bug-782-backup-of-a-log-left-behind.md) | fixed | `backup` saved the log that a moved gateway had left behind |
| [783](bug-783-backup-drops-earlier-records.md) | fixed | A backup dropped records and tracks that the one before it held |
| [784](bug-784-fuller-file-replaced.md) | fixed | A branch's backup, an export or a slow backup replaced a fuller file |
| [785](bug-785-second-restore-names-nothing.md) | fixed | A second restore named none of the commands that it dropped |
| [786](bug-786-tend-kills-a-working-run.md) | fixed | `tend` killed a working simulation whose gateway was frozen |
| [787](bug-787-replace-drops-a-live-node.md) | fixed | `replace` dropped a live node if the gateway was slow |
| [788](bug-788-two-replacements-close-the-log.md) | fixed | Two replacements in a row closed the log |
| [789](bug-789-interrupted-replace.md) | fixed | An interrupted `replace` left two topologies under one version |
| [790](bug-790-restarts-go-by-exit-status.md) | fixed | `tend` and `run --restarts` judged by an exit status |
| [791](bug-791-tend-mistakes-the-attempt.md) | fixed | `tend` mistook one attempt for another, and waited for ever |
| [792](bug-792-sigint-leaves-tend-half-alive.md) | fixed | After SIGINT, `tend` neither ended nor tended |
| [793](bug-793-restore-brings-back-a-budget.md) | fixed | A restore into a new folder brought back a budget that had been overruled |
| [794](bug-794-power-cut-empties-the-folder.md) | fixed | A power cut soon after `init` emptied the connection file |
| [795](bug-795-killed-start-is-backed-up.md) | fixed | After a killed `livesteer run`, backups were of its empty run |
| [796](bug-796-checkpoint-of-another-history.md) | fixed | A restored log accepted a checkpoint of another history |
| [797](bug-797-run-gives-wrong-statuses.md) | fixed | `livesteer run` gave 0 if it was ended while starting, and 9 for a rank's 3 |
| [798](bug-798-five-members-and-a-cut-link.md) | fixed | One cut link kept five restarted members closed |
| [800](bug-800-scancel-full-kills-the-save.md) | fixed | `scancel --full --signal=TERM` killed the ranks before they saved |
| [801](bug-801-frozen-gateway-keeps-the-lock.md) | fixed | A frozen gateway kept its successor out |
| [803](bug-803-killing-run-cuts-a-save.md) | fixed | Killing `livesteer run` cuts a slow save short |
| [804](bug-804-tend-fails-clean-ends.md) | fixed | `tend` failed three kinds of clean end |
| [805](bug-805-whole-log-called-doubtful.md) | fixed | A whole log in a shared folder was called doubtful after a move |
| [806](bug-806-sound-checkpoint-called-a-rival.md) | fixed | A second restore refused a sound checkpoint |
| [807](bug-807-move-goes-on-with-a-log-left-behind.md) | fixed | A move or a backup still took a stale log for the run's |
| [808](bug-808-tend-kills-a-run-cut-off-from-steering.md) | fixed | `tend` killed a run that had a long step while one node was off the steering network |
| [809](bug-809-move-drops-commands-acked-after-the-backup.md) | fixed | The runbook's move drops commands acked after the backup |
| [820](bug-820-argument-named-like-an-option.md) | fixed | An argument with the name of an option was dropped |
| [821](bug-821-region-beyond-the-seam-dropped.md) | fixed | On a globe, the part of a region beyond the seam was dropped |
| [822](bug-822-forcing-files-misread.md) | fixed | Forcing files were misread, and ordinary ones refused |
| [823](bug-823-arrays-of-unknown-types-lose-their-labels.md) | fixed | Arrays of other libraries lost their coordinates |
| [824](bug-824-units-dropped-unchecked.md) | fixed | A stated unit was dropped unchecked |
| [825](bug-825-soundings-written-as-heights.md) | fixed | Soundings were written as heights |
| [826](bug-826-bmi-variables-misread.md) | fixed | A BMI model's grids and values were misread |
| [827](bug-827-bmi-model-stepped-past-its-end.md) | fixed | A BMI model was updated beyond its end |
| [828](bug-828-device-field-on-vertices-unreadable.md) | fixed | In C, a device field on vertices ended the program |
| [829](bug-829-allowed-releases-that-fail.md) | fixed | Releases that were allowed didn't work |
| [830](bug-830-failed-overwrite-deletes-the-earlier-gather.md) | fixed | An overwrite that failed deleted the earlier gather |
| [831](bug-831-repeated-name-in-a-query-string-dropped.md) | fixed | A repeated name in a query string was dropped |
| [834](bug-834-old-handle-reads-another-unit.md) | fixed | An old handle read parameters in another unit |
| [835](bug-835-plugin-cannot-attach.md) | fixed | A model that was loaded as a plugin ended at `livesteer_attach` |
| [837](bug-837-units-lost-on-the-way-to-yt.md) | fixed | Usual spellings of units became dimensionless in yt |
| [840](bug-840-name-taken-for-a-unit.md) | fixed | The end of a parameter's name was taken for a unit |
| [841](bug-841-notes-on-units-misread.md) | fixed | Notes and columns of units in a forcing file were ignored or misread |
| [842](bug-842-plain-box-skips-the-seam.md) | fixed | A plain box was still cut short at a globe's seam |
| [843](bug-843-adaptive-bmi-model-ends-early.md) | fixed | A BMI model that picks its own steps ended early |
| [844](bug-844-z-on-a-globe-has-no-unit.md) | fixed | On a globe, a z in metres was refused though the mesh declared metres |
| [845](bug-845-float32-film-in-contours-and-alarms.md) | fixed | A float32 film counted as flooded in contours and alarms |
| [846](bug-846-float32-film-in-other-spellings.md) | fixed | In some spellings, a float32 film is above its own depth |
| [860](bug-860-refused-link-signs-in-as-another.md) | fixed | A refused link or a revoked token signed in as another user |
| [861](bug-861-revoked-token-comes-back-from-a-copy.md) | fixed | A revoked token worked again when the run went on from an older copy of its folder |
| [862](bug-862-moved-run-passes-for-local.md) | fixed | `token revoke` succeeded without telling a moved run's gateway |
| [863](bug-863-printed-token-steers-resumed-run.md) | fixed | An owner's token that an earlier release had printed steered the resumed run |
| [864](bug-864-forms-lose-a-lines-corners-and-fields.md) | fixed | Discharge measured another flux, and a line lost its corners in another form |
| [865](bug-865-colleagues-define-interrupts-typing.md) | fixed | A colleague's `define` interrupted typing and drawing |
| [866](bug-866-value-put-back-taken-for-a-repeat.md) | fixed | A value that was put back was taken for a repeat |
| [867](bug-867-unsent-command-out-of-sight.md) | fixed | An unsent command was out of sight, and couldn't be withdrawn |
| [868](bug-868-console-misreports-withdrawals.md) | fixed | The console spoke of a withdrawal that nobody made, and hid one that failed |
| [869](bug-869-messages-replace-steps-and-warnings.md) | fixed | Other messages replaced a number's step and warning |
| [870](bug-870-plots-lack-steps-and-warnings.md) | fixed | Plots showed numbers without their step, or as if they were of the map |
| [871](bug-871-console-hides-what-was-kept.md) | fixed | The console hid forgotten records, and all that an ended run had kept |
| [872](bug-872-alarm-shown-as-owners-command.md) | fixed | The console's history showed an alarm's firing as its owner's command |
| [873](bug-873-console-files-lose-labels.md) | fixed | Saved files lost their labels, and other small faults of the console |
| [877](bug-877-shared-view-waits-for-anothers-debt.md) | fixed | A shared subscription stood still for another user's debt |
| [878](bug-878-detailed-polygons-freeze-the-gateway.md) | fixed | One watcher's detailed polygons froze the gateway |
| [879](bug-879-saltmarsh-links-can-be-overheard.md) | fixed | Saltmarsh's own links gave away its token, and were not encrypted |
| [880](bug-880-folder-put-back-in-place-revives-a-token.md) | fixed | A folder that is put back in place, with an older backup, brings a revoked token back |
| [881](bug-881-keep-button-changes-a-commands-field.md) | fixed | **+ Peaks** changed the field of a command's form |
| [882](bug-882-console-redirect-loops-behind-a-proxy.md) | fixed | The console's redirect looped behind a proxy |
| [884](bug-884-dead-runs-track-looks-whole.md) | fixed | The console showed a dead run's track as whole, and dropped it at the resume |
| [900](bug-900-covered-faces-counted.md) | fixed | On a nested mesh, a maximum came from a covered face |
| [901](bug-901-stretched-sum-skips-infinities.md) | fixed | On a mesh that is stretched along x, sums left out infinite cells |
| [902](bug-902-nonfinite-counts-parts.md) | fixed | `nonfinite` counted one NaN twice on a face, and four times on a vertex |
| [903](bug-903-flux-reads-the-next-row.md) | fixed | Far from the origin, `flux` read the wrong row at corners |
| [904](bug-904-float32-condition-depends-on-spelling.md) | fixed | On float32, a flooded area depended on brackets |
| [905](bug-905-contours-leave-out-channels.md) | fixed | Contours left out narrow channels |
| [906](bug-906-masked-integers-rounded.md) | fixed | 64-bit integers were rounded if their field had `valid`, and in `totals` |
| [907](bug-907-nested-export-shows-covered-pixels.md) | fixed | A nested gather's raster had a few pixels from covered cells |
| [908](bug-908-flux-outside-the-domain.md) | fixed | `flux` along a line outside the domain was 0 |
| [909](bug-909-slow-download-stops-maps.md) | fixed | One slow download stopped everybody's maps |
| [910](bug-910-contours-pile-up.md) | fixed | One watcher's contours filled the gateway's memory, and held up tiles |
| [912](bug-912-resume-still-swaps-a-track.md) | fixed | A resume could still swap a track for the live map |
| [913](bug-913-order-refused-after-a-raised-budget.md) | fixed | An order is refused just after the budget has been raised |
| [941](bug-941-more-load-gets-fewer-answers.md) | fixed | More load got fewer answers |
| [944](bug-944-cell-area-in-square-degrees.md) | fixed | A solver's own view gets `cell_area` in square degrees |
| [945](bug-945-empty-gather-loses-its-components.md) | fixed | An empty gather of a vector field has the shape (0,) |
| [946](bug-946-a-write-ends-a-job-that-vouched.md) | fixed | After `vouch_for_writes`, a client's write can end the job |
| [948](bug-948-one-slow-view-holds-back-quick-ones.md) | fixed | One slow call of a view held back its user's quick calls |
| [950](bug-950-other-missing-marks.md) | fixed | Marks for missing data such as -999.25 and -8888 became forcing |
| [951](bug-951-totals-refused-on-a-globe.md) | fixed | `totals` was always refused on a globe, and on many regional meshes in degrees |
| [952](bug-952-one-unit-hides-another.md) | fixed | A forcing file's heading hid what its notes and columns said of the units |
| [953](bug-953-box-loses-a-column-at-the-seam.md) | fixed | A box that began on a cell's centre beyond the seam lost that column |
| [954](bug-954-contours-of-a-float32-window.md) | fixed | A film was flooded in the contours of a window that was asked for as float32 |
| [956](bug-956-console-map-stops-at-the-seam.md) | fixed | The console's map stopped beside a globe's seam if patches were shown |
| [957](bug-957-forgotten-tracks-name-is-traced.md) | fixed | Contours of a forgotten track named `2050` traced that number |
| [958](bug-958-console-calls-a-stopped-alarm-armed.md) | fixed | The console called an alarm armed after the budget had stopped it |
| [959](bug-959-unread-column-hides-a-unit.md) | fixed | An unread column with a like name hid a forcing file's unit |
| [960](bug-960-parameter-withheld-after-a-set.md) | fixed | A parameter that a client had set alike on all ranks was still withheld |
| [961](bug-961-contours-need-the-log.md) | fixed | Contours of an expression were refused while the log had no quorum |
| [962](bug-962-harmless-notes-refused.md) | fixed | Sound forcing files were refused for notes such as `Units: SI` |
| [963](bug-963-unlike-parameter-spoils-a-series.md) | fixed | A parameter that differed between ranks for a second made its whole series unreadable |
| [964](bug-964-threshold-by-zone-not-rounded.md) | fixed | A float32 film was above a threshold that `where` chose |
| [965](bug-965-only-drops-the-globe.md) | fixed | `Stack.only` dropped the ellipsoid, so `true_area` was in square degrees |
| [966](bug-966-replace-beside-a-gateway-that-is-down.md) | fixed | One of two gateways left with the only arrays while the other was down |
| [967](bug-967-wordy-note-loses-its-unit.md) | fixed | A note such as `Gauge 12. Time units: hours` was dropped, and `Units: s, m3/s` was refused |
| [968](bug-968-unlike-parameter-shown-again.md) | fixed | After a command that left ranks unlike, one rank's value was shown for good |
| [969](bug-969-limit-beside-a-float32-expression.md) | fixed | A float32 film passes an alarm's limit or a contour's level if the field is an expression |
| [970](bug-970-failure-on-another-rank-stops-a-replay.md) | fixed | A sound replay stops if a handler fails again, but its patch is now another rank's |
| [971](bug-971-estimate-refuses-queries-in-spikes.md) | fixed | Estimating a frame's cost made 0.3% of the queries be refused in spikes |
| [972](bug-972-refired-alarm-listed-as-armed.md) | fixed | After a restore, an alarm that had fired anew is listed as armed |
| [973](bug-973-replaced-track-refused-for-good.md) | fixed | A reading of a track that has just been replaced gets a final error |
| [974](bug-974-readout-test-reads-twice.md) | fixed | A test of the console's readout failed now and then |
| [975](bug-975-hidden-map-raises.md) | fixed | Signing out of a map with gaps raised an error in the page |
| [977](bug-977-series-end-written-twice.md) | fixed | A series' end was written twice, and no generated program reached one copy |
| [978](bug-978-sign-out-misses-a-pending-sign-in.md) | fixed | **Sign out** missed a tab that was still signing in |
| [979](bug-979-withdrawn-command-said-to-be-sent.md) | fixed | A signed-out tab said that a withdrawn command would be sent |
| [980](bug-980-contours-lose-their-warning.md) | fixed | Saved contours lacked the warning that their field had been defined anew |
| [981](bug-981-pip-keeps-the-old-release.md) | fixed | `pip install` kept the old release, and exited with 0 |
| [982](bug-982-kept-maps-lose-labels.md) | fixed | A recorded map's tolerance, and a track's first step, were missing from saved contours |
| [1000](bug-1000-ballots-grow-without-end.md) | fixed | Ballots grew to hundreds of steps while a series ran |
| [1002](bug-1002-long-looks-pass-the-budget.md) | fixed | A solver that takes long to give its arrays lost up to half of its time |
| [1003](bug-1003-anothers-slow-call-rejects-actions.md) | fixed | One user's slow call got another's scheduled actions rejected |
| [1005](bug-1005-one-ranks-assignment-hangs-a-series.md) | fixed | One rank's assignment to a parameter could hang a job that followed a series |
| [1006](bug-1006-stops-make-commands-dear.md) | fixed | Ranks that were stopped in turn made cheap commands dear |
| [1007](bug-1007-waits-for-pythons-lock-are-free.md) | fixed | Waits for Python's lock were not charged |
| [1031](bug-1031-held-subscription-says-nothing.md) | fixed | A subscription that was held back said nothing |
| [1032](bug-1032-queries-do-not-yield-to-actions.md) | fixed | Scheduled actions and a flood of queries passed the budget together |
| [1060](bug-1060-skipped-firing-stays-in-the-state.md) | fixed | A resume skipped a firing that its checkpoint already had |
| [1061](bug-1061-checkpoint-lacks-a-firing.md) | fixed | A checkpoint that lacked a firing was accepted |
| [1062](bug-1062-history-keeps-an-action-left-out.md) | fixed | The history kept an action that a resume had left out |
| [1063](bug-1063-restored-branch-drops-an-action.md) | fixed | After a restore, an alarm's action was applied and never ran |
| [1064](bug-1064-firings-outcome-blocks-queries.md) | fixed | Asking for a firing's outcome blocked that client's queries |
| [1065](bug-1065-failed-start-saves-its-skips.md) | fixed | A start that failed saved its skips for good |
| [1066](bug-1066-restarted-gateway-serves-a-forgotten-track.md) | fixed | A restarted gateway gave the earlier track of a reused name |
| [1067](bug-1067-alarm-tests-only-10000-points.md) | fixed | An alarm on `values` tested only the first 10,000 points |
| [1068](bug-1068-last-kept-track-looks-whole.md) | fixed | A dead run's last copy of a track looked whole outside the console |
| [1069](bug-1069-track-hangs-a-mixed-job.md) | fixed | A track hung a job that had Python ranks and compiled ones |
| [1070](bug-1070-records-unreadable-without-a-quorum.md) | fixed | Records and alarms couldn't be read while the log had no quorum |
| [1071](bug-1071-track-across-the-seam.md) | fixed | A track of a box across a globe's seam lacked part of it |
| [1073](bug-1073-forgetting-a-track-stops-an-alarm.md) | fixed | Forgetting a dear track stopped a cheap alarm |
| [1074](bug-1074-dear-track-stops-a-cheap-one.md) | fixed | A dear track took a cheap one of its shape with it |
| [1075](bug-1075-lone-alarm-on-a-nested-mesh-is-stopped.md) | fixed | A lone alarm on a nested mesh was stopped for a wait that cost nothing |
| [1076](bug-1076-retested-alarm-loses-its-action.md) | fixed | An alarm that was tested anew lost its action |
| [1077](bug-1077-what-if-alarm-forgotten-in-an-outage.md) | fixed | An alarm that first fires in a what-if can lose its action |
| [1078](bug-1078-skipped-firing-comes-back.md) | fixed | A skipped firing acts again after a later skip |
| [1079](bug-1079-second-named-firing-acts.md) | fixed | Of two firings that one resume skips, the second acts again |
| [1080](bug-1080-rejected-firing-acts-after-a-skip.md) | fixed | A rejected firing acts after an unrelated skip |
| [1081](bug-1081-skip-and-agent-restart-lose-an-action.md) | fixed | An unrelated skip and an agent's restart lose an applied action |
| [1082](bug-1082-revived-alarm-acts-late.md) | fixed | A stopped alarm that a resume brings back acts far too late |
| [1091](bug-1091-http-repeat-applies-in-the-next-run.md) | fixed | An HTTP command that was being repeated applied in the folder's next run |
| [1093](bug-1093-old-action-stays-applied-after-a-skip.md) | fixed | The history called a skipped schedule's action `applied` |
| [1096](bug-1096-checkpoint-lacks-an-uncancelled-action.md) | fixed | A checkpoint that had left out a cancelled action was accepted after the cancellation was skipped |
| [1097](bug-1097-recorded-step-not-seen.md) | fixed | A command applied before a step that its sender had read from a record |
| [1120](bug-1120-rolling-replace-loses-arrays.md) | fixed | Replacing three live gateways in turn lost large arrays and records |
| [1121](bug-1121-attempts-number-recurs.md) | fixed | An abandoned attempt's records were shown as a later attempt's |
| [1122](bug-1122-move-on-etcd-leaves-arrays.md) | fixed | A move on an existing etcd left the arrays and records behind in silence |
| [1123](bug-1123-restore-does-not-sync-tracks.md) | fixed | A power cut after a restore or a branch emptied its tracks and checkpoint |
| [1124](bug-1124-adopting-is-undone.md) | fixed | `token adopt` was undone by the next resume of an old folder |
| [1125](bug-1125-trial-etcd-loses-its-port.md) | fixed | A backup from stopped members' disks failed when another socket took its port |
| [1126](bug-1126-restore-hides-sound-records.md) | fixed | A restore hid sound records in silence |
| [1127](bug-1127-revoking-the-owner-blinds-tend.md) | fixed | Revoking the owner's token made `tend` fail a clean end |
| [1200](bug-1200-skipped-firing-acts-after-a-gap.md) | fixed | A firing that was skipped alone acted if its step was missed |
| [1201](bug-1201-csv-hides-gaps.md) | fixed | A series' CSV didn't show its gaps |
| [1202](bug-1202-forgotten-alarm-loses-its-stop.md) | fixed | A forgotten alarm was no longer listed as stopped |
| [1203](bug-1203-refusal-promises-to-leave-an-action-out.md) | fixed | A refusal said that a skipped firing's action would be left out |
| [1204](bug-1204-skip-of-an-ahead-firing-is-dropped.md) | fixed | The skip of a firing that had run ahead was saved too late |
| [1205](bug-1205-kept-firing-looks-like-this-runs.md) | fixed | A kept firing was listed as if this run had had its value |
| [1206](bug-1206-what-if-action-lost-in-an-outage.md) | fixed | A resume in an outage lost the nodes' records, and a what-if's action |
| [1207](bug-1207-restore-forgets-an-ahead-firing.md) | fixed | A restored log didn't know that it lacked a firing which ran ahead |
| [1208](bug-1208-orders-time-out-with-no-station.md) | fixed | `orders()` timed out if only a gateway was up |
| [1231](bug-1231-two-freezes-reject-actions.md) | fixed | Two freezes inside a scheduled handler got its later actions rejected |
| [1232](bug-1232-a-series-rejects-cheap-actions.md) | fixed | One user's series got another's cheap actions rejected |
| [1233](bug-1233-replay-drops-a-series-reaction.md) | fixed | A resume or replay left out a series' reaction, and silently had another state |
| [1234](bug-1234-on-edit-of-a-rejected-write.md) | fixed | A rejected write calls `on_edit` in the run, and not in a resume or replay |
| [1260](bug-1260-series-end-value-not-held.md) | fixed | A solver that uses its input up got 0 after a series' last point |
| [1261](bug-1261-c-bool-argument-unreadable.md) | fixed | A C handler couldn't read a bool argument that only its default declared |
| [1263](bug-1263-bmi-resume-forgets-updates.md) | fixed | `bmi --resume` forgot `--updates`, and moved commands in time |
| [1264](bug-1264-interrupted-command-has-no-ticket.md) | fixed | An interrupted command had no ticket, and applied all the same |
| [1265](bug-1265-bmi-series-refused-in-silence.md) | fixed | Nobody was told that a BMI model refused a series' values |
| [1266](bug-1266-series-rounds-a-whole-parameter.md) | fixed | A series of parameters rounded a 64-bit seed |
| [1267](bug-1267-pause-lost-when-a-reaction-raises.md) | fixed | A pause is `applied`, but the run goes on while a series' reaction raises |
| [1268](bug-1268-reactions-edit-misses-the-setter.md) | fixed | With a setter, what a reaction writes through `edit` is lost |
| [1269](bug-1269-refused-series-holds-back-other-inputs.md) | fixed | A series that a BMI model refuses holds back its other inputs |
| [1300](bug-1300-damaged-records-read-as-sound.md) | fixed | Damaged records were read as sound |
| [1301](bug-1301-restore-drops-later-skips.md) | fixed | A restore dropped later skips in silence |
| [1302](bug-1302-tend-kills-a-run-that-it-cannot-hear.md) | fixed | With a spare, `tend` killed a stepping run that it could not hear |
| [1303](bug-1303-replacement-in-a-copy-is-overlooked.md) | fixed | After a handover in a copy, the original folder gave a stale backup |
| [1304](bug-1304-handover-to-an-older-copy.md) | fixed | A serving gateway was handed over to an older copy of its data |
| [1305](bug-1305-copied-disks-count-as-present.md) | fixed | `backup` in a gateway's own copy trusted the other members' files there |
| [1306](bug-1306-replace-goes-on-from-a-log-left-behind.md) | fixed | A second `replace` went on from a log that the first had left behind |
| [1307](bug-1307-spare-in-a-copy-never-starts.md) | fixed | A spare that waited in a copy of the folder never started its roles |
| [1308](bug-1308-two-lost-of-five-cannot-be-replaced.md) | fixed | Two lost members of five could not be replaced once the log had closed |
| [1310](bug-1310-backup-in-an-unused-copy.md) | fixed | A stopped run's backup is stale in a copy that no gateway used |
| [1311](bug-1311-move-after-a-started-rehearsal.md) | fixed | A move into a rehearsal's folder lost later records |
| [1312](bug-1312-frozen-station-vouches.md) | fixed | A frozen station vouched that a gateway never ran |
| [1331](bug-1331-ended-job-runs-on.md) | fixed | A rank said that it was ending the job, and the others waited for ever |
| [1400](bug-1400-track-lacks-a-confirmed-command.md) | fixed | A track could lack its reader's confirmed command |
| [1401](bug-1401-kept-firing-with-no-action.md) | fixed | A kept firing with no action showed its old value with no problem |
| [1402](bug-1402-outage-over-a-deletion.md) | fixed | An outage across a deletion lost the records that the nodes had kept |
| [1403](bug-1403-late-firing-breaks-every-resume.md) | fixed | A plain resume fired an alarm ahead of a confirmed command, and then every resume failed |
| [1404](bug-1404-final-maps-lost-in-a-resume.md) | fixed | Forgotten tracks lost their final maps in a resume, or through two gateways |
| [1405](bug-1405-large-tracks-forgotten-together.md) | fixed | Many or large forgotten tracks can lose their final maps |
| [1406](bug-1406-alarm-forgets-its-missed-steps.md) | fixed | An alarm forgot that it had missed steps |
| [1407](bug-1407-series-of-a-record-not-begun.md) | fixed | While a resume caught up, `series` read a record that had not begun |
| [1408](bug-1408-what-if-changes-the-past-before-its-skip.md) | fixed | A skip changed the past before the skipped command |
| [1409](bug-1409-records-keep-a-skipped-past.md) | fixed | After a resume from a replay's checkpoint, records kept a skipped command's effect |
| [1410](bug-1410-checkpoint-before-publish-hides-a-step.md) | fixed | A checkpoint between `apply` and `publish` hid a step of records and alarms |
| [1411](bug-1411-skipped-forget-leaves-a-dead-alarm.md) | fixed | Skipping the `forget` that had overtaken a firing left an alarm that never acted |
| [1412](bug-1412-orders-lack-a-confirmed-order.md) | fixed | After everything was killed, `orders()` lacked the last confirmed orders |
| [1413](bug-1413-resume-hides-rows-that-were-shown.md) | fixed | A resume's gaps hide rows that an earlier attempt had shown |
| [1414](bug-1414-early-checkpoint-shifts-records.md) | fixed | A checkpoint between `apply` and `publish` shifts some records, or hides their step |
| [1415](bug-1415-second-resume-from-a-replays-checkpoint.md) | fixed | A second resume from a replay's checkpoint brings a skipped command's rows back |
| [1416](bug-1416-left-out-node-is-not-recalled.md) | fixed | A resume on fewer nodes, during an outage, loses the nodes' records |
| [1417](bug-1417-final-map-lacks-a-closing.md) | fixed | A final map lacks a command that applied after the last `publish` |
| [1418](bug-1418-orders-race-with-a-resume.md) | fixed | `orders()` can lack a confirmed order just as a resume is first heard |
| [1419](bug-1419-alarms-lists-a-forgotten-alarm.md) | fixed | While a resume catches up, `alarms()` lists an alarm whose `forget` was confirmed |
| [1430](bug-1430-records-repay-slowly.md) | fixed | A record that has run ahead takes half of its share for up to 100 s |
| [1431](bug-1431-first-write-waits-for-an-import.md) | fixed | Each client's first write waited 18 ms for an import |
| [1432](bug-1432-handlers-in-turn-taken-for-a-stop.md) | fixed | A group whose handlers are slow on different ranks is taken for a stop |
| [1460](bug-1460-reading-taken-for-headings.md) | fixed | `follow --columns 1 2` took a row of readings for the headings |
| [1461](bug-1461-rows-taken-for-titles.md) | fixed | A table's first rows were dropped if they had another delimiter |
| [1462](bug-1462-lines-of-units-passed-over.md) | fixed | Some lines that state a table's units were passed over |
| [1463](bug-1463-bmi-write-spoils-masked-cells.md) | fixed | A failed write changed what a BMI model had masked |
| [1464](bug-1464-bmi-set-to-the-present-value.md) | fixed | A `set` to a BMI input's present value never reached the model |
| [1465](bug-1465-bmi-model-that-rounds.md) | fixed | A BMI model that converts units could not be steered |
| [1466](bug-1466-table-of-places-taken-for-a-picture.md) | fixed | A table of x, y and a value was scattered as a picture |
| [1467](bug-1467-datasets-own-crs-ignored.md) | fixed | A scatter ignored a coordinate system that only the Dataset stated |
| [1468](bug-1468-bmi-scalars-stale-in-a-pause.md) | fixed | In a pause, a BMI model's scalars didn't show a command's effect |
| [1490](bug-1490-frozen-gateway-keeps-its-records-locked.md) | fixed | A frozen gateway kept its successor out of the records |
| [1491](bug-1491-frozen-member-blocks-a-restored-log.md) | fixed | A frozen log member kept a restored log from opening |
| [1492](bug-1492-successor-waits-for-lost-stations.md) | fixed | A lone successor waited for ever for stations that were lost |
| [1493](bug-1493-a-copys-marks-bring-later-records.md) | fixed | A restore took records of dropped commands, through a copy's marks |
| [1494](bug-1494-tend-forgets-a-second-heir.md) | fixed | `tend` gave up if a node's spare was lost too |
| [1495](bug-1495-adopting-tokens-vouches-for-a-copy.md) | fixed | `token adopt` makes a stale copy pass for the original |
| [1496](bug-1496-restore-overlooks-a-copys-original.md) | fixed | A restore by way of a copy overlooked its original |
| [1497](bug-1497-replaced-station-vouches.md) | fixed | A station that was replaced in a copy vouches in the first folder |
| [1520](bug-1520-mended-flags-are-still-blamed.md) | fixed | Sums were refused for ghost flags that had been mended |
| [1521](bug-1521-tracks-pay-for-a-records-audit.md) | fixed | Tracks were stopped for the waits of a record on another mesh |
| [1526](bug-1526-trials-share-mpichs-memory.md) | fixed | Two trials that started together shared MPICH's memory |
| [1560](bug-1560-closed-branch-lacks-its-last-step.md) | fixed | A closed branch lacks the step at which it stood |
| [1590](bug-1590-new-connection-gets-an-older-map.md) | fixed | A new connection got the map before the one that was due |
| [1592](bug-1592-dead-run-keeps-old-debts.md) | fixed | Commands that had applied could shut a dead run to all others |
| [1600](bug-1600-stalls-become-debt.md) | fixed | A host's stalls became a user's debt, which refused their gather |
| [1601](bug-1601-gather-needs-a-second-frame.md) | fixed | A gather waited minutes for a second lasting frame |
| [1602](bug-1602-clients-ask-twice.md) | fixed | Clients asked twice wherever answers are seconds apart |
| [1603](bug-1603-edits-end-the-cadence.md) | fixed | Edits of lent arrays set the cadence back to 1 |
| [1604](bug-1604-one-stall-ends-frames.md) | fixed | One stall ended frames for minutes |
| [1605](bug-1605-doubt-through-an-overload.md) | fixed | A command stayed in doubt for as long as gateways had no room |
| [1606](bug-1606-partial-replies-silence-a-gateway.md) | fixed | Partial replies silenced a gateway, so that its stations dropped it |
| [1607](bug-1607-agents-leave-live-stations.md) | fixed | Agents left stations that were no worse than others |
| [1608](bug-1608-line-beside-a-polygon.md) | fixed | A write dropped a layer's lines if it also had a polygon |
| [1609](bug-1609-edge-across-longitude-180.md) | fixed | A levee across longitude 180 was built everywhere else |
| [1610](bug-1610-stub-refuses-a-layer.md) | fixed | A stub or a missing height refused a whole layer |
| [1611](bug-1611-units-in-a-legend.md) | fixed | A forcing file's legend said minutes, and it was followed as seconds |
| [1612](bug-1612-repeated-json-name.md) | fixed | A gauge with a repeated name replaced its namesake |
| [1613](bug-1613-http-repeat-of-a-large-array.md) | fixed | The repeat of an applied HTTP write was called "not logged" |
| [1614](bug-1614-subscription-sorts-gauges.md) | fixed | A WebSocket subscription sorted its named gauges |
| [1615](bug-1615-shell-kept-with-an-option.md) | fixed | `livesteer kept` failed for any option after its name |
| [1616](bug-1616-step-from-before-an-action.md) | fixed | A reply could be from before a confirmed action |
| [1617](bug-1617-stored-map-without-nodes.md) | fixed | A gateway that outlived the nodes refused their stored maps |
| [1618](bug-1618-subscription-ends-at-a-death.md) | fixed | A subscription ended at a rank's death, though the run was restarted |
| [1619](bug-1619-late-subscriber-is-early.md) | fixed | A second subscriber's first interval was too short |
| [1620](bug-1620-search-misses-a-second-system.md) | fixed | A search of the history by place missed a projected mesh's writes |
| [1621](bug-1621-maps-of-a-deleted-mesh.md) | fixed | A new client could not read the stored maps of a deleted mesh |
| [1622](bug-1622-foreign-spreadsheet-errors.md) | fixed | A forcing row whose time was a spreadsheet's error was dropped |
| [1623](bug-1623-paused-frame-names-edited-rows.md) | fixed | A paused step showed rows that the solver was still writing |
| [1624](bug-1624-audit-follows-a-stale-reference.md) | fixed | Near the memory limit, the audit blamed a sound solver, or ended it |
| [1625](bug-1625-kept-expression-takes-gigabytes.md) | fixed | An expression on a kept map took gigabytes of a gateway |
| [1626](bug-1626-totals-hold-up-all-maps.md) | fixed | One user's `totals` held up everybody's kept views and contours |
| [1627](bug-1627-searches-keep-their-names.md) | fixed | Searches of the history filled a gateway's memory |
| [1628](bug-1628-additions-freeze-the-parent.md) | fixed | A branch's additions froze its parent's gateway, or timed out |
| [1629](bug-1629-resume-scans-its-backlog.md) | fixed | A resume scanned all of its remaining commands at every step |
| [1630](bug-1630-lack-of-memory-blames-the-query.md) | fixed | A passing lack of memory ended a subscription for good |
| [1631](bug-1631-hook-undoes-a-handlers-edit.md) | fixed | `on_access` undid a handler's edit, which was `applied` |
| [1632](bug-1632-a-dropped-rank-is-never-collected.md) | fixed | A rank that is dropped is never collected |
| [1633](bug-1633-refusals-lengthen-a-resumes-wait.md) | fixed | Prompt refusals made a resume wait half a minute for a dead gateway |
| [1634](bug-1634-test-loses-the-wrong-ack.md) | fixed | A console test lost a subscription's ack in place of the command's |
| [1635](bug-1635-group-goes-by-later-definitions.md) | fixed | A long group was written by a definition that its client made after it |
| [1636](bug-1636-a-stages-second-run-finds-its-log-rolled-back.md) | fixed | A stage's second run found its log rolled back |
| [1700](bug-1700-shrinking-field-makes-replies-stale.md) | fixed | A reply named a new step, and held values up to 11 steps old |
| [1701](bug-1701-write-after-a-regrid-lands-on-another-patch.md) | fixed | After a reaction had regridded, a write landed on another patch |
| [1702](bug-1702-last-step-keeps-the-old-layout.md) | fixed | The run's last step was kept with the layout from before its `apply` |
| [1703](bug-1703-write-lands-in-the-array-from-before-a-set.md) | fixed | A write went to the array that its field had before a `set` |
| [1704](bug-1704-where-sees-a-field-from-before-a-write.md) | fixed | A `where` tested a computed field as it was before the step's earlier writes |
| [1705](bug-1705-failed-command-blamed-for-the-proposals-edit.md) | fixed | A failed command was blamed for the proposal's `edit`, and a resume was then refused |
| [1706](bug-1706-taken-back-write-leaves-a-trace.md) | fixed | A write that ran ahead and was taken back left a trace in another field |
| [1708](bug-1708-request-check-misses-an-earlier-request.md) | fixed | A request's check didn't see the calls before it, and a resume was then refused |
| [1709](bug-1709-queued-calls-lost-at-a-checkpoint.md) | fixed | Calls that were still in a request's queue at a checkpoint were `applied`, and lost in a resume |
| [1711](bug-1711-alarms-action-waits-for-the-cadence.md) | fixed | Under a cadence, an alarm's action came up to 44 steps late, and a near schedule could be too late |
| [1712](bug-1712-rests-outlast-longer-steps.md) | fixed | With no reduction, rests outlasted steps that grew longer |
| [1714](bug-1714-fields-that-fill-one-buffer.md) | fixed | Fields whose functions filled one buffer showed each other's values |
| [1715](bug-1715-writing-ignores-a-subclass-view.md) | fixed | `writing` and `release` ignored a view of a subclass |
| [1716](bug-1716-record-counts-covered-cells.md) | fixed | A record or an alarm counted covered cells once levels were added |
| [1717](bug-1717-series-on-the-newest-coordinates.md) | fixed | A series put old maps on the newest coordinates |
| [1718](bug-1718-track-ignores-a-later-mask.md) | fixed | A track and a definition ignored a mask that was declared later |
| [1719](bug-1719-query-waits-after-steps-grow.md) | fixed | After steps grew longer, a lone query waited for up to 10 s |
| [1750](bug-1750-bare-index-overwrites-a-schedule.md) | fixed | A command that was based on a bare index overwrote another user's scheduled write |
| [1751](bug-1751-basis-without-an-attempt-outlives-a-restore.md) | fixed | A basis from the shell or HTTP passed, though a restore had given its index to another command |
| [1752](bug-1752-forcing-ended-behind-a-rejected-command.md) | fixed | A plain `set` ended another user's forcing, behind a command that was then rejected |
| [1753](bug-1753-basis-older-than-the-listed-schedules.md) | fixed | A basis was not tested against schedules and forcings that the log no longer listed |
| [1754](bug-1754-old-extremes-have-narrow-boxes.md) | fixed | An old entry with `resample="max"` had too narrow a box |
| [1755](bug-1755-restored-log-forgets-what-acts.md) | fixed | After a restore from a backup older than the checkpoint, the log listed the wrong forcings |
| [1756](bug-1756-handler-passes-a-running-forcing.md) | fixed | A solver's own command with a basis passed another user's running forcing |
| [1757](bug-1757-failed-group-hides-a-forcing.md) | fixed | A group that failed before its `set` hid a running forcing |
| [1758](bug-1758-scheduled-group-holds-too-much.md) | fixed | A scheduled group of over 16 writes held the places between them |
| [1760](bug-1760-fine-source-is-rounded-away.md) | fixed | A fine array was added to a float32 field, changed no cell, and was `applied` |
| [1761](bug-1761-extremes-skip-the-seam.md) | fixed | `resample="max"` left a wall along the common edge of two polygons |
| [1763](bug-1763-group-half-applies-before-a-bad-gather.md) | fixed | A group of built-in writes applied in part, if a later gather's `patches` didn't fit its `values` |
| [1764](bug-1764-float32-at-its-limit.md) | fixed | A float32 field that had stopped at its limit could not be put back |
| [1765](bug-1765-lines-stall-a-deep-mesh.md) | fixed | A write along lines stalled a deeply refined solver for 20 s |
| [1766](bug-1766-skipped-write-still-conflicts.md) | fixed | In a branch, a write that was skipped still raised `Conflict` |
| [1800](bug-1800-take-over-leaves-its-parent-open.md) | fixed | A take-over left its parent's log open |
| [1801](bug-1801-revoking-in-the-parent-revokes-nothing.md) | fixed | Revoking in a run's old folder revoked nothing |
| [1802](bug-1802-frozen-job-saves-after-a-restore.md) | fixed | A frozen job wrote checkpoints after its run was restored elsewhere |
| [1803](bug-1803-three-runs-that-could-not-be-taken-over.md) | fixed | A lost array, a lost host or gateways' own disks ruled out a take-over |
| [1804](bug-1804-killed-take-over-cannot-be-run-again.md) | fixed | A take-over that was killed near its end could not be run again |
| [1805](bug-1805-outcomes-change-after-a-take-over.md) | fixed | Each resume of a branch could change outcomes that it had confirmed |
| [1806](bug-1806-ended-run-is-called-unreachable.md) | fixed | A run that had ended was called unreachable |
| [1807](bug-1807-health-passes-after-a-reboot.md) | fixed | The health check passed for a dead run, and the status for lost records |
| [1808](bug-1808-level-copy-lacks-the-homes-records.md) | fixed | A copy took the log over without the home's newest records and tracks |
| [1810](bug-1810-roles-leave-before-the-gateway-returns.md) | fixed | A node's roles did not wait for a frozen gateway |
| [1850](bug-1850-alarm-never-acts-in-a-forecast.md) | fixed | An alarm never acted in a branch that ran ahead of its parent |
| [1851](bug-1851-resume-from-a-what-ifs-checkpoint.md) | fixed | A run resumed from its what-if's checkpoint |
| [1852](bug-1852-branch-stops-short-of-its-time.md) | fixed | A branch stood before its time, and gave the previous interval's map |
| [1853](bug-1853-branch-loses-its-final-maps-to-debt.md) | fixed | A branch's tracks were stopped for their cost at its very end |
| [1854](bug-1854-branch-outruns-its-gateway.md) | fixed | A branch outran its gateway, so its alarms acted late and its results were cut short |
| [1855](bug-1855-branch-by-time-inherits-one-later-command.md) | fixed | A branch with shorter steps applied one command from beyond its end |
| [1856](bug-1856-branch-of-a-branch-takes-no-command.md) | fixed | A look back at a what-if never applied a command |
| [1857](bug-1857-abandoned-checkpoint-stays-listed.md) | fixed | Branches picked a checkpoint of an abandoned attempt |
| [1858](bug-1858-branch-after-a-save-lacks-a-map.md) | fixed | A branch that was made straight after a save lacked kept maps |
| [1859](bug-1859-look-back-refuses-commands.md) | fixed | A look back at a what-if refused commands after its end |
| [1860](bug-1860-kept-maps-lost-in-a-sound-run.md) | fixed | A sound run lost half of its kept maps |
| [1861](bug-1861-additions-and-firings-evicted.md) | fixed | A branch forgot its additions and firings after 16,384 scheduled actions |
| [1862](bug-1862-failed-comparison-counts-as-a-match.md) | fixed | A branch that could not be compared with its parent ran as if it matched |
| [1863](bug-1863-addition-misses-an-object-declared-again.md) | fixed | An addition missed an object that was later declared again |
| [1864](bug-1864-routine-backup-loses-kept-maps.md) | fixed | A second backup to one file lost maps that the first had |
| [1865](bug-1865-full-store-hides-an-alarm.md) | fixed | A full store dropped an outage's steps before an alarm was tested on them |
| [1866](bug-1866-look-back-lacks-the-commands-of-its-step.md) | fixed | A branch that stood beyond `until_step` lacked that step's commands |
| [1900](bug-1900-proposal-overwrites-dt.md) | fixed | In C and Fortran, trial proposals overwrote the solver's `dt` |
| [1901](bug-1901-amr-ends-at-first-output-time.md) | fixed | An `Amr` code ended at its first output time, with status 0 |
| [1902](bug-1902-amrex-undoes-assignments.md) | fixed | The AMReX adaptor undid a solver's assignments to parameters |
| [1903](bug-1903-amrex-lists-unfinished-checkpoint.md) | fixed | An AMReX checkpoint was listed before it was whole |
| [1904](bug-1904-amr-checkpoint-named-too-soon.md) | fixed | A kill could spoil an `Amr` code's newest checkpoint |
| [1905](bug-1905-amrex-misreads-own-file.md) | fixed | An AMReX restart misread the adaptor's own file |
| [1906](bug-1906-amrex-moving-window.md) | fixed | The AMReX adaptor answered for the places where a moving domain had been |
| [1907](bug-1907-refine-on-static-grids.md) | fixed | `refine` was applied in an `Amr` code that never regrids |
| [1908](bug-1908-bmi-branch-copies-views.md) | fixed | A BMI branch lost the views of masked arrays |
| [1909](bug-1909-bmi-resume-stops-again.md) | fixed | A BMI run that had been stopped could not be resumed |
| [1910](bug-1910-failed-write-takes-effect.md) | fixed | A failed write to a BMI model took effect at its next update |
| [1911](bug-1911-bmi-output-grows.md) | fixed | A BMI output that grew ended the job |
| [1913](bug-1913-failed-series-goes-on.md) | fixed | A `follow` that had failed went on setting its parameter |
| [1914](bug-1914-bmi-grid-moves.md) | fixed | A BMI grid that moved was read and written at its first places |
| [1915](bug-1915-foreign-pickle.md) | fixed | A BMI branch ran code from another user's pickle |
| [1916](bug-1916-tensor-unresizable.md) | fixed | Reading a PyTorch tensor made it unresizable |
| [1917](bug-1917-paraview-reads-hidden-cells.md) | fixed | ParaView's filters read covered and masked cells |
| [1918](bug-1918-vtkhdf-crashes-paraview.md) | fixed | ParaView 5.11 crashed on VTKHDF files of adaptive meshes |
| [1919](bug-1919-coarse-raster-drops-coasts.md) | fixed | A coarse raster's pixel was NaN if any finer cell under it was masked |
| [1920](bug-1920-geotiff-shrinks-gdals-cache.md) | fixed | Saving a GeoTIFF left GDAL's cache at 64 MiB |
| [1921](bug-1921-lazy-array-cannot-be-pickled.md) | fixed | A gather's `to_xarray()` could not be pickled after a window |
| [1922](bug-1922-float32-rounds-out-of-range.md) | fixed | In C, a `float32` parameter was rounded out of its range |
| [1923](bug-1923-client-crashes-at-exit.md) | fixed | A client with an open connection could crash as it exited |
| [1924](bug-1924-bmi-branch-refused.md) | fixed | Every BMI branch from the beginning was refused |
| [1950](bug-1950-long-outage-loses-rows.md) | fixed | A long outage, or an agent's end within one, lost records' rows |
| [1951](bug-1951-nodes-evict-maps.md) | fixed | Nodes dropped maps that no gateway had stored |
| [1952](bug-1952-store-evicts-final-maps.md) | fixed | The store dropped final maps by age |
| [1953](bug-1953-unheard-loss-gives-the-map-before.md) | fixed | A map that found no room could pass for the one before |
| [1954](bug-1954-run-ends-while-its-gateway-is-down.md) | fixed | Outcomes and the last step died with rank 0 |
| [1955](bug-1955-last-kept-is-older-than-a-plain-read.md) | fixed | `last_kept` gave an older track than a plain read |
| [1956](bug-1956-log-forgets-where-attempts-began.md) | fixed | The log forgot where its oldest attempts began |
| [1959](bug-1959-a-tracks-oldest-maps-are-written-over.md) | fixed | A track's maps were written over after 1,024 multiples |
| [1960](bug-1960-cut-short-map-of-format-5-looks-whole.md) | fixed | A map that release 0.2.0 had cut short looked whole |
| [1962](bug-1962-closing-with-no-room-loses-a-lent-field.md) | fixed | With no room for a copy, `close()` lost a lent field from the last step |
| [2000](bug-2000-named-gauges-break-every-page.md) | fixed | A record of named gauges broke every console of the run |
| [2001](bug-2001-branch-looks-like-its-parent.md) | fixed | A branch's console and files looked just like its parent's |
| [2002](bug-2002-levee-form-loses-its-field.md) | fixed | A levee's form lost its unit, its field and its `how` |
| [2003](bug-2003-http-replies-name-no-run.md) | fixed | Replies over HTTP and in the shell named no run |
| [2005](bug-2005-waiting-command-refused-at-a-resume.md) | fixed | A console's command that waited through a resume was refused as too late |
| [2050](bug-2050-fine-patches-cut-coarse-cells.md) | fixed | Sums are wrong where finer patches end inside coarser cells |
| [2051](bug-2051-edit-of-a-reused-buffer.md) | fixed | A reaction's edit of a buffer that the getter reuses is `applied`, and lost |
| [2052](bug-2052-stalled-status-has-an-old-time.md) | fixed | A stalled run's status has its last step beside an earlier step's time |
| [2053](bug-2053-true-is-refused-for-a-boolean-field.md) | fixed | `set("wet", True)` is refused for a boolean field |
| [2054](bug-2054-box-a-rounding-short-omits-the-last-faces.md) | fixed | A box that ends one ulp below the domain's edge omits the last faces |
| [2102](bug-2102-contours-of-a-track-ignore-seen.md) | fixed | Over HTTP, the contours of a track ignored `seen` |
| [2103](bug-2103-status-shows-an-older-budget.md) | fixed | After a restart, the status showed the budget of the run's start |
| [2200](bug-2200-cancelled-set-swallows-a-later-one.md) | fixed | A cancelled `set` swallowed the next equal one, however much later |
| [2201](bug-2201-forcing-titles-in-words.md) | fixed | A forcing file's title was misread if its unit had several words |
| [2202](bug-2202-partial-write-gave-an-estimate.md) | fixed | A `partial` write's `shortfall` could report a gain for a loss |
| [2220](bug-2220-on-access-undoes-other-changes.md) | fixed | `on_access` undid a reaction's edit, and the writes of old logs |
| [2221](bug-2221-on-access-undoes-a-set-that-has-a-reaction.md) | fixed | `on_access` undid a `set` that had a reaction |
| [2222](bug-2222-on-access-undoes-a-series.md) | fixed | `on_access` undid a series' value at steps that were looked at |
| [2223](bug-2223-shared-buffer-is-missed.md) | fixed | Fields that filled one buffer could still show each other's values |
| [2224](bug-2224-hook-that-refills-some-cells.md) | fixed | An `on_access` that refilled only some cells undid writes |
| [2240](bug-2240-waiting-rows-deleted-unfetched.md) | fixed | Agents deleted waiting rows that no gateway had fetched |
| [2241](bug-2241-large-records-overflow-a-branch.md) | fixed | A branch with large records lost rows, and its alarm fired late |
| [2242](bug-2242-first-row-before-the-objects.md) | fixed | A branch's first row was stored as an error |
| [2243](bug-2243-waiting-rows-need-shared-memory.md) | fixed | Rows on the nodes' disk were not fetched once shared memory was gone |
| [2244](bug-2244-waiting-branch-slow-at-sigterm.md) | fixed | A waiting branch took 25 s to notice SIGTERM |
| [2245](bug-2245-waiting-maps-need-shared-memory.md) | fixed | Maps on the nodes' disk waited for a resume once shared memory was gone |
| [2260](bug-2260-two-restores-at-once.md) | fixed | Two restores at once both succeeded, and both folders acked |
| [2261](bug-2261-take-over-ignores-the-witness.md) | fixed | A take-over dropped commands that the witness knew of |
| [2262](bug-2262-released-take-over-closes-itself.md) | fixed | A take-over of release 0.3.0 was closed by its own note |
| [2263](bug-2263-parent-calls-commands-lost.md) | fixed | A parent's gateway called the branch's commands lost |
| [2264](bug-2264-late-subscriber-misses-a-pause.md) | fixed | A late subscriber never saw the step of a pause |
| [2265](bug-2265-doubt-hides-a-loss.md) | fixed | A command in doubt kept a client from hearing of a loss |
| [2266](bug-2266-read-only-witness.md) | fixed | A read-only state folder could not be overruled |
| [2280](bug-2280-bmi-branch-misreads-swapped-arrays.md) | fixed | A BMI branch misread big-endian arrays |
| [2281](bug-2281-bmi-branch-joins-lazy-copies.md) | fixed | A BMI branch joined the lazy copies of a pandas table |
| [2282](bug-2282-bmi-mapped-file-not-saved.md) | fixed | A BMI model that mapped a file could not be saved |
| [2284](bug-2284-daemon-threads-fail-at-exit.md) | fixed | A client's daemon threads printed errors as it exited |
| [2285](bug-2285-old-refinement-shifted.md) | fixed | An AMReX `refine` of release 0.3.0 was repeated in another place |
| [2300](bug-2300-sign-out-cuts-off-a-program.md) | fixed | Signing out of a console cut off its user's WebSocket programs |
| [2301](bug-2301-page-without-its-key.md) | fixed | A plain page that missed its key refused every token |
| [2302](bug-2302-sign-outs-fill-the-cookie-header.md) | fixed | Sign-outs from about 110 runs kept every console on that host from loading |
| [2303](bug-2303-tiles-of-a-dead-run.md) | fixed | A dead run refused its tiles, and ignored the `last_kept` that it advised |
| [2500](bug-2500-restart-hides-a-hung-run.md) | fixed | A restart hid a hung run for a minute |
| [2502](bug-2502-unclosed-ended-run-prints-tracebacks.md) | fixed | A script that doesn't close `livesteer.open` prints tracebacks as it exits |
| [2650](bug-2650-ctrl-c-between-an-entry-and-its-receipt.md) | fixed | Ctrl-C in `end_step` lost outcomes, doubled a write and spoiled a checkpoint |
| [2700](bug-2700-spiky-polygon-sorts-twice.md) | fixed | A write through a spiky polygon held a rank twice as long as in 0.3.0 |
| [2750](bug-2750-agent-returns-between-two-pauses.md) | fixed | An agent went back to a station that kept pausing |
| [2800](bug-2800-slow-quick-calls-are-free.md) | fixed | A quick call that took over a millisecond was charged 50 µs |
| [2801](bug-2801-stalls-decide-the-causes.md) | fixed | The worst rank's stalls decided what steering's time had gone on |
| [2802](bug-2802-stalls-become-a-kinds-weight.md) | fixed | Frequent stalls became a kind's weight, and its queries were refused |
| [2803](bug-2803-meetings-hide-their-waits.md) | fixed | The waits at a meeting were not charged if steering itself had made a rank late |
| [2804](bug-2804-rests-count-quick-calls-twice.md) | fixed | While ranks rested, a shared core's quick calls were counted twice |
| [2805](bug-2805-one-stall-prices-copies.md) | fixed | One stall set the price of lasting frames |
| [2806](bug-2806-calls-in-a-proposal-are-free.md) | fixed | A compiled solver's calls from within its proposal were not charged |
| [2807](bug-2807-cadence-ignores-recurring-stalls.md) | fixed | The cadence ignored stalls that kept lengthening the steps |
| [2850](bug-2850-stations-hang-up-on-a-stalled-gateway.md) | fixed | Stations hung up on a gateway that had only stalled |
| [2851](bug-2851-agents-move-when-all-stall.md) | fixed | Agents moved when all stations, or all gateways, stalled together |
| [2852](bug-2852-one-message-holds-a-gateway.md) | fixed | At 1,000 nodes, one message of answers held a gateway for 300 ms |
| [2853](bug-2853-a-move-restarts-the-work.md) | fixed | A station that froze near a boundary cost every waiting query that boundary |
| [2854](bug-2854-one-missing-batch-drops-all.md) | fixed | One missing batch made a node drop all that it had staged |
| [2855](bug-2855-copies-ignore-the-gap.md) | fixed | Clients' copies and retries ignored the gap between answers |
| [2856](bug-2856-a-full-link-serves-nothing.md) | fixed | Once a gateway's link was full, it soon served next to nothing |
| [2857](bug-2857-the-log-waits-behind-answers.md) | fixed | The log took 0.2 to 1.4 s to answer, though its syncs took 4 ms |
| [2858](bug-2858-failures-booked-to-the-wrong-fault.md) | fixed | A stage booked failures to the fault before the one that caused them |
| [2859](bug-2859-an-empty-read-stops-gathers.md) | fixed | A read that gave no bytes stopped every gather over TLS |
| [2900](bug-2900-doubt-waits-behind-a-patient-command.md) | fixed | A command stayed in doubt for as long as an earlier one waited for the budget |
| [2901](bug-2901-repeated-command-is-never-refused.md) | fixed | A command that was repeated over HTTP was never logged, nor finally refused |
| [2902](bug-2902-refusals-name-false-causes.md) | fixed | Refusals named false causes |
| [2903](bug-2903-held-query-outlives-its-deadline.md) | fixed | A query that waited for its batch outlived its deadline |
| [2904](bug-2904-dead-gateways-share-the-expensive-rate.md) | fixed | Dead gateways kept their parts of the rate for expensive queries |
| [2905](bug-2905-followers-die-with-their-leader.md) | fixed | Equal queries missed the ranks' answer with the one that they followed |
| [2907](bug-2907-long-requests-hold-the-gateway.md) | fixed | Long groups, histories and lists of ids held a gateway's loop |
| [2908](bug-2908-crowded-query-is-a-bad-request.md) | fixed | A valid query failed as a bad request when others filled a node's message |
| [2909](bug-2909-newcomers-beside-a-runaway-are-refused.md) | fixed | Clients that asked once were refused for their token's runaway |
| [2950](bug-2950-seal-for-a-newer-job.md) | fixed | A plain page could seal a token for a job that was newer than its socket |
| [2951](bug-2951-token-added-in-an-old-folder.md) | fixed | `token add` succeeded in the folder of a run that had gone on elsewhere |
| [2952](bug-2952-close-at-exit-hangs.md) | fixed | A solver that closed in its `__del__` hung as Python exited |
| [2953](bug-2953-unclosed-reader-warns.md) | fixed | An unclosed `livesteer.open` warned at exit |
| [3000](bug-3000-long-groups-overtake-each-other.md) | fixed | One client's long groups overtook each other |
| [3001](bug-3001-calm-run-is-found-late.md) | fixed | A calm run was found late after shared memory was emptied |
| [3002](bug-3002-closing-gives-a-slow-disk-one-second.md) | fixed | Closing gave a slow disk only a second |
