# The journal

Each entry records one decision: the problem, the options with their numbers, and what failed. Its figures are from the commit
at which it was written. [The manual](../README.md#documentation) describes today's product, and
[experiments](../experiments/README.md) has the code of the designs that lost.

[The list of bugs](bugs.md) has a page for each, with its cause, its fix and what that cost. [Leads](leads.md) are what nobody has followed up.

## Key decisions

| Question | Entries |
|---|---|
| How can a query see one step while the ranks never wait? | [prior-art](prior-art.md), [frames](frames.md) |
| Who answers when copying a step costs too much? | [boundary-lane](boundary-lane.md), [frames-in-place](frames-in-place.md), [frames-every-step](frames-every-step.md), [private-arrays-in-place](private-arrays-in-place.md) |
| What does `applied` say of a command's input? | [inputs-that-arrive](inputs-that-arrive.md) |
| How do triangles get one answer, however they are cut up? | [unstructured-cells](unstructured-cells.md) |
| Do other solvers get their own answers, and how cheap can a new window on triangles be? | [solvers-testing](solvers-testing.md) |
| How does a value on a face go with one in a cell? | [staggered-grids](staggered-grids.md) |
| How is the 5% kept? | [measured-budget](measured-budget.md), [critical-path](critical-path.md), [fair-scheduler](fair-scheduler.md), and before them [grant](grant.md), [queue](queue.md), [overload-reserve](overload-reserve.md), [agent-placement](agent-placement.md) |
| How is a query routed while patches move? | [flood](flood.md), [tree](tree.md) |
| How does a gateway know which objects exist? | [object-list](object-list.md) |
| How do all ranks apply a command at one step? | [ballot](ballot.md), [relay](relay.md), [commands-outcomes](commands-outcomes.md) |
| How does an acked command survive? | [log-state-machine](log-state-machine.md), [log-members](log-members.md), [attempts](attempts.md) |
| How does a log know that it has lost its end, or that a disk is sound? | [log-marks](log-marks.md), [log-reading-disks](log-reading-disks.md) |
| What does a resume repeat, and what may closing move? | [history-states-facts](history-states-facts.md), [resume-repeats-outcomes](resume-repeats-outcomes.md), [closing-is-recorded](closing-is-recorded.md), [failing-again](failing-again.md) |
| What do the ranks settle before a command writes? | [commands-agreeing](commands-agreeing.md), [commands-one-reduction](commands-one-reduction.md), [commands-with-no-reduction](commands-with-no-reduction.md), [commands-covered-ranks](commands-covered-ranks.md), [memory-edits-keep-the-array](memory-edits-keep-the-array.md), [handlers-arrays](handlers-arrays.md) |
| Which array is a field, and what if the solver's word is untrue? | [bindings-are-functions](bindings-are-functions.md), [audits](audits.md) |
| How are fields on a GPU, or behind getters and setters, read and written? | [device-arrays](device-arrays.md), [bmi](bmi.md) |
| Whose request goes next, and who pays for a dear one? | [fair-scheduler](fair-scheduler.md), [simulated-cores](simulated-cores.md) |
| Where do a run's last commands apply, and which step is kept? | [the-last-boundary](the-last-boundary.md) |
| In which order does a run end? | [launch-ending](launch-ending.md) |
| How are expressions worked out, and how does a GIS get one step? | [expressions](expressions.md), [for-a-gis](for-a-gis.md) |
| Why is there any C? | [views-native](views-native.md), [compiled-solvers](compiled-solvers.md) |
| How do we know that the promises hold? | [simulator](simulator.md), [generated-programs](generated-programs.md), [faults-check](faults-check.md), [faults-abacus](faults-abacus.md), [promises-and-the-manual](promises-and-the-manual.md) |
| What happens at full size? | [scale](scale.md), [boundary-burst](boundary-burst.md), [bursts-after-long-steps](bursts-after-long-steps.md), [full-size](full-size.md), [wide-and-full](wide-and-full.md), [one-node-of-many](one-node-of-many.md) |
| What does steering cost on one machine? | [desk-results](desk-results.md) |

## Frames and the boundary

- [What a boundary costs](speed-boundary.md)
- [What answering costs a rank](boundary-answers.md)
- [A native ballot, and what is left of a boundary](native-ballot.md)
- [A courier for the agent's usual step, and the distance left to each limit](courier.md)
- [Native lending, and the pins of second tries](native-lending.md)
- [Testing the contracts as a new user](contracts-testing.md)
- [Compiled solvers: where a field is, what an error does, and what a variable holds](compiled-contracts.md)
- [Very short steps, and compiled solvers](short-steps.md)
- [What a kept frame costs](frames-cost.md)
- [Which frames a rank keeps, and where](frames-memory.md)
- [Solvers that swap their arrays](binding.md), before [a changing field became a function](bindings-are-functions.md)
- [Finding small writes that the solver didn't announce](frames-sweeps.md)
- [Ballots for ranks that drift](codes-drift.md)
- [Real codes: what tripped, and what steering costs them](codes-real.md)
- [Where the step time goes with lent frames and a spare core](speed-overhead.md)
- [Where a rank's extra memory is](memory-spares.md)
- [Spreading an agent over its ranks' cores](budget-roving.md)
- [Sending answers when a core falls idle](sending-in-the-slack.md)
- [One message each way for a node and step](one-message-a-step.md)
- [A step's bytes, and the stations that they pass](bursts-and-stations.md)

## Views and regions

- [A layout in one round](views-layout.md)
- [Stock views on inputs that nobody had tuned to](views-untuned.md)
- [The path of a query in the frame lane](query-path.md)
- [Overload lowered what a gateway served](query-capacity.md)
- [Standing queries](standing-queries.md)
- [Records and alarms](records.md)
- [Orders and tracks](tracks.md)
- [Testing the run's memory against replays](history-testing.md)
- [Nested levels, silent nodes and overlapping patches](views-nested.md)
- [Regions as a GIS saves them](regions-gis.md)

## Commands

- [Holding commands before the ack](commands-admission.md)
- [Commands that waited 19 s for their ack](commands-overdraft.md)
- [Entries that ride in the ballot](commands-carry.md)
- [From a command to its outcome](commands-latency.md)
- [One way to write cells](commands-writes.md)
- [Groups and schedules](commands-schedules.md)
- [Sharing handlers' fates without making ranks meet](commands-fates.md)
- [How short a drifting solver's waits can be](commands-long-votes.md)
- [Telling the truth about a command](client-commands.md)

## The log and launching

- [The log: a week of commands in bounded memory and a small etcd](log-space.md)
- [A SQLite log where locks can't be trusted](log-shared-file-systems.md)
- [What two voters may do without the third](log-two-voters.md)
- [Going on without a member that is lost for good](log-absent-member.md)
- [Restoring and moving a run, and what that could not replace](log-restoring.md)
- [Branches: a new run on a copy of the log](branching.md)
- [Forcing: a series as one command](forcing.md)
- [Pausing inside `apply`](pausing.md)
- [The topology is data: replacing a host while the run goes on](topology.md)
- [Resuming with nobody awake](restarts.md)
- [A model's testing of recovery, as an operator](recovery-testing.md)
- [A model's testing of the upgrade from earlier releases](upgrade-testing.md)
- [Slow log disks, and a week of commands](log-staying-quick.md)
- [Starting processes from a warm parent](launch-supervisor.md)
- [Each rank is signalled once, and no script is read](launch-signals.md)
- [Running a script and its told solver by turns: tried, and undone](launch-turns.md)
- [malloc's thresholds in steering processes](launch-allocator.md)

## Links and clients

- [Secrets that die with their issuer](console-sessions.md)
- [What the console says when it lacks something](console-truth.md)
- [Every HTTP command has a name](command-names.md)
- [Proving both ends of a link](links-security.md)
- [Several connections for a station's uplink](links-stripes.md)
- [What sending costs an agent](large-records.md)
- [One bound on what clients can make a gateway hold](fronts-memory.md)
- [The clients and the front, against bare sockets](fronts-speed.md)
- [Failing over without reconnecting](client-failover.md)
- [Keeping clients spread over the gateways](clients-spread.md)
- [Naming and leaving slow parts](slow-parts.md)
- [What each way in costs](client-paths.md)
- [Sending only what the user meant](console-intent.md)
- [How the console stays current](console-updates.md)
- [The run's past in the console](console-past.md)

## Gathers and scatters

- [Windows with a tolerance](views-tolerance.md)
- [Gathering a field while queries go on](bulk-gather.md)
- [Arrays too large for the log](bulk-scatter.md)
- [What a byte of bulk data costs](bulk-cost.md)
- [What a gather adds to the step](bulk-step-time.md)
- [20 GB with no allocation, at an even pace](bulk-lean.md)
- [One pace for bulk data](bulk-one-pace.md)
- [Gathers from many nodes](bulk-scale.md)
- [Nodes write their own Zarr chunks](bulk-by-nodes.md)
- [Exports that readers can't misread](bulk-exports.md)

## Measuring and checking

- [The baseline: commit dc2d7c2](baseline.md)
- [Checking every answer without keeping it](bench-checker.md)
- [The peers](bench-peers.md)
- [Measuring a few percent of step time](bench-overhead.md)
- [Added step time by turns, on one machine or many](bench-turns.md)
- [A sharper figure for added step time](bench-short-turns.md)
- [Measuring service and added time in one phase](instrument.md)
- [The measured budget on real links](budget-on-real-links.md)
- [The limit as part of the benchmark](bench-roofline.md)
- [Many runs and faults from one command on each machine](bench-stage.md)
- [A load slows a run that it never touches](bench-neighbour.md)
- [The crowd, and the soak](crowd.md)
- [A newcomer's review](review.md)
- [Second review: lent pages, header kernels, the budget and batched writes](review-second.md)
- [Third review: tests that were changed](review-third.md)
- [Fourth review: tests that were changed](review-fourth.md)
- [Fifth review: tests that were changed](review-fifth.md)
- [Sixth review: changed fault tests, the tree's records, and the new budget](review-contracts-and-budget.md)
- [A check of the new tree and pushed subscriptions](check-of-the-new-tree.md)
- [A check of the courier, the new budget and the console](check-of-the-courier.md)
- [Seventh review: fault tests changed for the roofline, scale and recovery](review-roofline-scale-recovery.md)
- [Eighth review: tests changed for history and solvers](review-history-and-solvers.md)
- [The last check](last-check.md)
- [Checks that were loosened after they failed](review-changed-tests.md)
- [Keeping CI short](ci-time.md)

## Saltmarsh

- [Saltmarsh: an adaptive mesh with no global list, and the same bits on any ranks](saltmarsh-mesh.md)
- [Saltmarsh: the stencil, and why Desk takes 10 ms and not 5](saltmarsh-stencil.md)

## Designs that were replaced

These run at commit 61162b4, or at the earlier commit that the entry names.

| Design | Entries | Replaced by |
|---|---|---|
| Accounts with learned prices, and their results | [budget](budget.md), [budget-audit](budget-audit.md), [budget-price](budget-price.md), [budget-aim](budget-aim.md), [budget-results](budget-results.md), [budget-results-credit](budget-results-credit.md), [budget-before-and-after](budget-before-and-after.md), [overload](overload.md), [quiet-steps](quiet-steps.md) | [grant](grant.md) |
| Savings, loans and a reserve, at commit 8e48277 | [queue](queue.md), [overload-reserve](overload-reserve.md), [budget-prices](budget-prices.md) | [fair-scheduler](fair-scheduler.md) |
| Admitting queries by measured capacity | [admission](admission.md), [admission-credit](admission-credit.md), [runaway](runaway.md), [crowds](crowds.md), [slow-links](slow-links.md), [recovery](recovery.md), [rounds](rounds.md) | [grant](grant.md) |
| Agents as the only ones to answer | [speed-shared-cores](speed-shared-cores.md), [speed-tree](speed-tree.md), [freshness](freshness.md), [agent-upkeep](agent-upkeep.md) | [boundary-lane](boundary-lane.md) |
| Frames that left fields out | [frames-thrift](frames-thrift.md) | [frames-memory](frames-memory.md) |
| Numba kernels for views | [views-window](views-window.md), [views-maximum](views-maximum.md), [views-cold](views-cold.md), [views-overhead](views-overhead.md), [views-busy](views-busy.md) | [views-native](views-native.md) |
| Three ways to write cells | [speed-commands](speed-commands.md), [commands-batches](commands-batches.md), [commands-kernels](commands-kernels.md), [commands-runs](commands-runs.md) | [commands-writes](commands-writes.md) |
| Pacing commands by their outcomes | [commands-turns](commands-turns.md), [commands-storms](commands-storms.md), [commands-confirmation](commands-confirmation.md) | [commands-admission](commands-admission.md) |
