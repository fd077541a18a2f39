# The journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. Its figures are from the
commit at which it was written. [The manual](../docs/README.md) describes today's product, and
[experiments](../experiments/README.md) has the code of the designs that lost.

Start with the twenty key decisions. The other entries follow by subject, with the most important of each subject first.
[Bugs and leads](#bugs-and-leads) come last.

## Key decisions

| | Question | Decision |
|---|---|---|
| 1 | How can a query see one step while the ranks never wait? | [Ranks publish frames in shared memory, without locks](frames.md) |
| 2 | Who answers when copying a step costs too much? | [The ranks answer between steps](boundary-lane.md) |
| 3 | Which array is a field, if the solver swaps them? | [A changing field is a function](bindings-are-functions.md) |
| 4 | What if the solver breaks a rule? | [Ordinary runs make cheap audits](audits.md), and a checking mode reads everything |
| 5 | How is a query routed while patches move? | [No directory of patches exists](flood.md) |
| 6 | What if a node is slow or silent? | [The tree answers around it, and names what is missing](tree.md) |
| 7 | How do all ranks apply a command at one step? | [A ballot compares the entries that they hold](ballot.md) |
| 8 | How can a command avoid a collective of its own? | [It travels in the solver's reduction](riding-the-reduction.md) |
| 9 | Who says how a command ended? | [The ranks decide its outcome](commands-outcomes.md) |
| 10 | How does an acked command survive? | [The log is one state machine over several stores](log-state-machine.md) |
| 11 | What keeps two jobs of one run apart? | [A run has one live attempt](attempts.md) |
| 12 | What does a resume repeat? | [The log states each fact, and a resume that disagrees stops](history-states-facts.md) |
| 13 | How do people avoid undoing each other's work? | [The log refuses a write that conflicts](conflicts.md) |
| 14 | How can the past be changed? | [Only in a branch](what-ifs.md) |
| 15 | How is the 5% kept? | [The ranks measure what steering takes](measured-budget.md) |
| 16 | Whose request goes next? | [One scheduler charges each user for their own requests](fair-scheduler.md) |
| 17 | Why does steering cost more between machines? | [The slowest host sets the step, so fixed costs matter most](where-the-time-goes.md) |
| 18 | Why is there any C? | [Ranks need kernels that start at once](views-native.md) |
| 19 | How are races found? | [A seeded simulator runs the real code](simulator.md) |
| 20 | How do we know that the promises hold? | [An independent check records what clients see under faults](faults-check.md) |

## Older words

The [glossary](../docs/glossary.md) has today's terms. Many entries were written with earlier ones:

| An entry may say | It means |
|---|---|
| dear; stock | expensive; built-in |
| order | monitor: a track, a record or an alarm |
| stands; standing query | is paused; persistent query |
| series, as an input | forcing |
| fate, verdict, receipt | a command's outcome, or the ranks' report of it |
| a look, looking | a boundary at which steering needs the solver's data |
| courier; astray | the agent's fast path; diverged |
| Desk, Apart, Far, Noisy, Row, Wide | [the benchmarks' set-ups](../docs/performance.md) |

## Beginnings and results

- [Earlier steering systems, and consistent cuts](prior-art.md)
- [The baseline: commit dc2d7c2](baseline.md)
- [Desk results](desk-results.md)
- [The full-size run, on 128 and on 1,000 machines](wide-and-full.md)

## Frames and the boundary

- [What a rank pays at each step, and a short way through it](short-way.md)
- [Answering while the ranks wait in the reduction](answers-in-the-wait.md)
- [What a node pays for queries: messages, frames and monitors](fewer-wakes.md)
- [Answering during the step, on shared cores](answering-during-the-step.md)
- [Frames hold the fields that are read](fields-that-are-read.md)
- [What is left of a step's cost and of the wait, on Apart](step-account.md)
- [A leaner agent, and where it runs among ranks that share cores](lean-agent.md)
- [Reading a solver's arrays in place](frames-in-place.md)
- [A frame at every step](frames-every-step.md)
- [Reading private arrays in place, and why it isn't offered](private-arrays-in-place.md)
- [The end of a run is an ordinary boundary](the-last-boundary.md)
- [What a boundary costs, and why it stays in plain Python](speed-boundary.md)
- [What answering costs a rank](boundary-answers.md)
- [A native ballot, and what is left of a boundary](native-ballot.md)
- [A fast path for the agent's usual step](courier.md)
- [Native lending, and the pins of second tries](native-lending.md)
- [The last cuts to a step's cost, and why some targets stay missed](last-microseconds.md)
- [Very short steps, and compiled solvers](short-steps.md)
- [What a kept frame costs](frames-cost.md)
- [Which frames a rank keeps, and where](frames-memory.md)
- [Solvers that swap their arrays](binding.md)
- [Finding small writes that the solver didn't announce](frames-sweeps.md)
- [Ballots for ranks that drift](codes-drift.md)
- [Where the step time goes with lent frames and a spare core](speed-overhead.md)
- [Where a rank's extra memory is](memory-spares.md)
- [Sending answers when a core falls idle](sending-in-the-slack.md)
- [Copies within the job's memory limit](memory-limit.md)
- [The solver keeps its pages, and readers move](registered-memory.md)
- [What the solver has shown is forgotten in one place](forgetting-in-one-place.md)
- [One set of flags says what a boundary must do](one-set-of-flags.md)
- [What queries cost a rank that is one of thousands](answers-among-thousands.md)
- [The native step](native-step.md)

## The budget

- [One account for queries, with a policy for each part of their cost](one-account.md)
- [The cadence: steering at every few steps](cadence.md)
- [The full-size run, with a cadence](full-size-by-cadence.md)
- [What steering costs on busy cores, and what refusals save there](busy-cores.md)
- [Commands share their meetings, for every solver](shared-meetings.md)
- [The newest monitor yields first](newest-yields.md)
- [What the sensor missed, and what the controller let through](critical-path.md)
- [Costs that come once, stolen time, and other causes of needless refusals](costs-that-come-once.md)
- [What ranks lose by meeting](meetings.md)
- [One grant](grant.md)
- [Where and when an agent runs, if it has no core](agent-placement.md)
- [Testing the budget on modelled cores](simulated-cores.md)
- [The measured budget on real links](budget-on-real-links.md)
- [Spreading an agent over its ranks' cores](budget-roving.md)
- [Settling the accounts rarely](calm-periods.md)
- [A true status where some host always stalls](stalls-at-scale.md)

## The tree, and scale

- [One call on Row: do real links agree with Far?](row.md)
- [Losing a station, gateway, agent or cell at peak load](failover-at-peak.md)
- [From two machines to 128](scale.md)
- [The run on 1,000 machines](full-size.md)
- [A step's answers come all at once](boundary-burst.md)
- [Bursts after long steps](bursts-after-long-steps.md)
- [What one node of hundreds pays, and what it costs the others](one-node-of-many.md)
- [Who keeps the list of objects](object-list.md)
- [One message each way for a node and step](one-message-a-step.md)
- [A step's bytes, and the stations that they pass](bursts-and-stations.md)
- [A cheaper agent: fewer wakes, with faults noticed as soon](idle-agent.md)
- [What steering costs on 240 machines](quarter-after-the-speed-work.md)
- [Repeating a boundary's answers after a move](repeating-answers.md)

## Solvers and their meshes

- [An adaptor for AMReX](amrex-adaptor.md)
- [The end of a step in C and Fortran, and what tested it](compiled-end-of-step.md)
- [A compiled solver that nobody steers](unsteered-solvers.md)
- [Unstructured cells](unstructured-cells.md)
- [Stretched and staggered grids](staggered-grids.md)
- [Kernels ask a device for places](device-arrays.md)
- [A BMI model is a solver with getters and setters](bmi.md)
- [Steering from C, C++ and Fortran](compiled-solvers.md)
- [Compiled solvers: where a field is, what an error does, and what a variable holds](compiled-contracts.md)
- [Real codes: what tripped, and what steering costs them](codes-real.md)
- [Steering other solvers, and mending what that found](solvers-testing.md)
- [Testing the contracts as a new user](contracts-testing.md)
- [A checking mode for the solver's contracts](checking-mode.md)
- [Which contracts an ordinary run checks](checks-by-default.md)

## Views and regions

- [Expressions in the kernels](expressions.md)
- [Fluxes, totals, contours and tiles](for-a-gis.md)
- [A layout in one round](views-layout.md)
- [Built-in views on inputs that nobody had tuned to](views-untuned.md)
- [The path of a query in the frame lane](query-path.md)
- [Overload lowered what a gateway served](query-capacity.md)
- [Persistent queries](standing-queries.md)
- [Nested levels, silent nodes and overlapping patches](views-nested.md)
- [Regions as a GIS saves them](regions-gis.md)
- [Ignoring the solver's bounds](ignoring-bounds.md)

## The run's past

- [Kept maps, and runs that have ended](kept-maps.md)
- [Records and alarms](records.md)
- [Monitors and tracks](tracks.md)
- [Testing the run's memory against replays](history-testing.md)
- [The run's past in the console](console-past.md)
- [Which steps a monitor must have](owed-steps.md)
- [Alarms and tracks are never thinned](firm-orders.md)
- [Alarms in a branch](alarms-in-a-branch.md)
- [Firings and skips](firings-and-skips.md)
- [What a stored result covers](what-a-result-covers.md)
- [Results wait on the nodes' disk](waiting-on-disk.md)

## Commands

- [Several people at the console](console-together.md)
- [One write](one-write.md)
- [Staging with a relay for stragglers, or relaying always](relay.md)
- [The ranks agree before a command acts](commands-agreeing.md)
- [`applied` must mean that the input arrived](inputs-that-arrive.md)
- [A built-in write in one reduction](commands-one-reduction.md)
- [Commands with no reduction](commands-with-no-reduction.md)
- [A small command covers whole ranks](commands-covered-ranks.md)
- [An edit leaves the solver its array](memory-edits-keep-the-array.md)
- [A handler's new array](handlers-arrays.md)
- [Forcing: a table of values as one command](forcing.md)
- [Pausing inside `apply`](pausing.md)
- [Holding commands before the ack](commands-admission.md)
- [Commands that waited 19 s for their ack](commands-overdraft.md)
- [Entries that ride in the ballot](commands-carry.md)
- [From a command to its outcome](commands-latency.md)
- [One way to write cells](commands-writes.md)
- [Groups and schedules](commands-schedules.md)
- [Sharing handlers' outcomes without making ranks meet](commands-fates.md)
- [How short a drifting solver's waits can be](commands-long-votes.md)
- [Telling the truth about a command](client-commands.md)
- [Every write takes its reduction](vouching-removed.md)
- [A confirmed action always runs](confirmed-actions-run.md)
- [Options that only made corner cases](fewer-options.md)
- [One exact way to write through a setter](one-way-through-a-setter.md)
- [A write's loss is measured](measured-losses.md)
- [What commands cost a rank that they barely touch](cold-commands.md)

## The log and resuming

- [The log: etcd members whose disks may be old](log-members.md)
- [The log: marks outside the store](log-marks.md)
- [The log: reading a member's disk before trusting it](log-reading-disks.md)
- [A resume repeats outcomes, or logs that it differed](resume-repeats-outcomes.md)
- [Closing is recorded](closing-is-recorded.md)
- [A command that fails again](failing-again.md)
- [The log: a week of commands in bounded memory and a small etcd](log-space.md)
- [A SQLite log where locks can't be trusted](log-shared-file-systems.md)
- [The log: what two voters of three may do without the other](log-two-voters.md)
- [The log: going on without a member that is lost for good](log-absent-member.md)
- [The log: one way to restore and to move a run](log-restoring.md)
- [Branches: a new run on a copy of the log](branching.md)
- [Telling whether a branch solves its parent's problem](same-problem.md)
- [A model's testing of recovery](recovery-testing.md)
- [Testing the upgrade from earlier releases](upgrade-testing.md)
- [The log: slow disks, and a week of commands](log-staying-quick.md)
- [Only the run's current log acks](old-gateways.md)
- [A backup keeps all that the one before it held](backups-keep-all.md)
- [A lone gateway's log has one home](one-home.md)
- [A step is shown once, and `publish` completes a checkpoint](steps-and-checkpoints.md)
- [A take-over is a restore](a-take-over-is-a-restore.md)
- [A branch waits for its gateway](branches-wait.md)
- [Saving a step before it is shown](saving-before-showing.md)
- [A witness outside the run's folder](witness.md)

## Launching

- [Restarting a frozen role](watchdog.md)
- [Disks that hang, fill or turn slow](hung-disks.md)
- [What the health check measures](health.md)
- [The solver ends first, and steering last](launch-ending.md)
- [The topology is data: replacing a host while the run goes on](topology.md)
- [Resuming with nobody awake](restarts.md)
- [Starting processes from a warm parent](launch-supervisor.md)
- [Each rank is signalled once, and no script is read](launch-signals.md)
- [Running a script and its signalled solver by turns: tried, and undone](launch-turns.md)
- [malloc's thresholds in steering processes](launch-allocator.md)
- [What lets a tool end a simulation](silence-is-no-evidence.md)
- [Fewer rules for moves and for `tend`](moves-and-tending.md)
- [A restore loses nothing unasked](restores-lose-nothing-unasked.md)
- [What a job's surroundings may do to steering](jobs-and-sites.md)

## Links and clients

- [The light client has the gateway unpack its windows](light-client.md)
- [ParaView reads gathers over HTTP](paraview-source.md)
- [Secrets that die with their issuer](console-sessions.md)
- [What the console says when it lacks something](console-truth.md)
- [Every HTTP command has a name](command-names.md)
- [Proving both ends of a link](links-security.md)
- [Several connections for a station's uplink](links-stripes.md)
- [Lost packets made the slowest replies](lost-packets.md)
- [What sending costs an agent](large-records.md)
- [One bound on what clients can make a gateway hold](fronts-memory.md)
- [The clients and the front, against bare sockets](fronts-speed.md)
- [Failing over without reconnecting](client-failover.md)
- [Keeping clients spread over the gateways](clients-spread.md)
- [Naming and leaving slow parts](slow-parts.md)
- [What each way in costs](client-paths.md)
- [Sending only what the user meant](console-intent.md)
- [How the console stays current](console-updates.md)
- [Who a console's tab is](console-identity.md)
- [Where a revocation is kept](revocations.md)
- [Forcing files: a short list of forms](forcing-tables.md)
- [The console loses, reorders and hides nothing](console-loses-nothing.md)
- [Releases never mix in silence](one-protocol.md)
- [Plain pages, and the port's next holder](plain-pages.md)

## Gathers and scatters

- [How many streams a gather runs, and how wide](bulk-streams.md)
- [Lazy rasters](lazy-rasters.md)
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
- [A thin write reaches its cells, or says that it has not](thin-writes.md)

## Measuring

- [Measuring service and added time in one phase](instrument.md)
- [Checking every answer without keeping it](bench-checker.md)
- [The peers](bench-peers.md)
- [The limit as part of the benchmark](bench-roofline.md)
- [Measuring a few percent of step time](bench-overhead.md)
- [Added step time by turns, on one machine or many](bench-turns.md)
- [A sharper figure for added step time](bench-short-turns.md)
- [Many runs and faults from one command on each machine](bench-stage.md)
- [A load slows a run that it never touches](bench-neighbour.md)
- [The crowd, and the soak](crowd.md)
- [Far and Noisy: slow links and busy hosts on one machine](far-and-noisy.md)
- [What the rules against losses added to an ordinary step](cost-of-the-rules.md)

## Checks and reviews

- [The last check: two campaigns of faults, and what failed](last-check.md)
- [The check of d755492b](last-check-d755492b.md)
- [Review of the one account, and of the tests that changed with it](review-one-account.md)
- [A review of the budget's changed tests](budget-tests-reviewed.md)
- [Are the tests that changed beside the watchdog as strict?](review-of-tests-beside-the-watchdog.md)
- [Testing the one call for the end of a step](end-of-step-testing.md)
- [The simulator generates solver programs](generated-programs.md)
- [Laying the tests out by subject](tests-layout.md)
- [A query's states, and files that had outgrown one job](query-states.md)
- [Checking the rewritten query path with a second simulation](faults-abacus.md)
- [Rare cases, and details that the manual leaves out](rare-cases.md)
- [Where the manual promised less than the four promises, or disagreed with itself](promises-and-the-manual.md)
- [The last check of 8e48277](last-check-8e48277.md)
- [A newcomer's review](review.md)
- [Second review: lent pages, header kernels, the budget and batched writes](review-second.md)
- [Third review: tests that were changed while bugs were fixed](review-third.md)
- [Fourth review: tests that were changed](review-fourth.md)
- [Fifth review: tests that were changed](review-fifth.md)
- [Sixth review: changed fault tests, the tree's records, and the new budget](review-contracts-and-budget.md)
- [A check of the new tree and pushed subscriptions](check-of-the-new-tree.md)
- [A check of the fast path, the new budget and the console](check-of-the-courier.md)
- [Seventh review: fault tests changed for the roofline, scale and recovery](review-roofline-scale-recovery.md)
- [Eighth review: tests changed for history and solvers](review-history-and-solvers.md)
- [Ninth review: eased tests, and what is still weaker](review-last.md)
- [Review of the tests that were changed](review-changed-tests.md)
- [Keeping CI short](ci-time.md)
- [Tests that were put back after cdf9a99a](review-restored.md)
- [Review of the tests that the fixes since cdf9a99a changed](review-fixes.md)
- [Review of the tests that changed with the budget and with monitors that skip no step](review-budget-and-orders.md)
- [Review of the fault tests that changed after cdf9a99a](review-fault-tests.md)
- [Three tests that depended on a lucky seed](lucky-seeds.md)
- [Review of the tests that changed with confirmed actions and fewer options](review-actions-and-options.md)
- [A stored run of format 5, and the eased tests that were put back](review-put-back.md)
- [Review of the tests that changed with releases and jobs](review-releases-and-jobs.md)
- [Review of the tests that changed with steps and checkpoints](review-steps-and-checkpoints.md)
- [Review of the tests that changed with what a stored result covers](review-stored-results.md)
- [Review of the tests that changed with setters, registered memory and thin writes](review-writes.md)
- [Why the source grew while its rules got simpler](size-of-the-source.md)
- [A second search for waste, and where the growth is](second-pruning.md)
- [A dip of two seconds refused a query that had a minute](dip-in-the-rate.md)
- [Review of the console's changed tests](review-console.md)
- [Review of the tests that changed with the log's home](review-one-home.md)
- [Review of the tests that the testers changed](review-testers-changes.md)
- [The record check after the rules against losses](record-check-of-the-rules.md)
- [Every cap that drops its oldest item](caps-that-drop-the-oldest.md)
- [Which caps drop their oldest item](caps-that-drop-their-oldest.md)
- [A test of the cadence passed by its seed](lucky-seed-of-gathering.md)
- [Version 0.4.0 charges commands more, and refuses some of the standard load](commands-cost-more.md)
- [Seeded tests that pass or fail with the length of a message](seeds-at-their-margins.md)
- [Comparing each kind of solver with its plain twin](twins-of-steered-solvers.md)
- [The tests that changed since release 0.3.0](review-tests-of-0.4.md)
- [Review of the tests that changed with the speed work](review-of-tests-after-the-speed-work.md)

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

## Bugs and leads

[The list of bugs](bugs/README.md) has a page for each, with its cause, its fix and what that cost. [The releases](releases.md) sums them up.
[Leads](leads.md) are suspicions that nobody has followed up. Those that were followed up are about
[the budget](leads-settled-budget.md), [upkeep](leads-settled-upkeep.md), [launching](leads-settled-launch.md),
[the log](leads-settled-log.md) and [solvers](leads-settled-solvers.md).
