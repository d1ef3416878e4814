# The journal

There is one file for each key decision: the problem, what was tried, the numbers, and the wrong guesses. An entry describes the code as it was
that day, and [docs/](../docs) says what is true now. A *record* has measurements or checks of its day's code, and decides nothing.

[The bugs](bugs/README.md) have an index of their own, and so do [the leads](leads.md), of which [these were tried](leads-and-limits-tried.md).

## Where rules run

| entry | does it stand? |
| --- | --- |
| [Localization: ground the program, then place it](localization.md) | In part: see [gateway-parts](gateway-parts.md) |
| [Rules at the gateways](gateway-parts.md) | Yes |
| [Flat trees](flat-trees.md) | Yes |
| [Lanes, clusters and hubs](lanes-and-trees.md) | In part: see [flat-trees](flat-trees.md) |
| [Trees and standbys](trees.md) | In part: see [flat-trees](flat-trees.md) |
| [Small feeders are headed by a pole](small-feeders.md) | In part: see [flat-trees](flat-trees.md) |
| [A cost model, gathering, and refusing what cannot run](cost-model.md) | In part: see [flat-trees](flat-trees.md) |
| [Aggregates over inequalities, and other heavy circuits](running-totals.md) | Yes |
| [Frames and cuts: the root answers each child at once](frames-and-cuts.md) | In part: see [lanes-and-trees](lanes-and-trees.md) |
| [Evaluating afresh, or incrementally](afresh-or-incremental.md) | No: see [running-totals](running-totals.md) |

## Failover

| entry | does it stand? |
| --- | --- |
| [Finishing the model of twins](twins-model.md) | A record |
| [Twins: the child's end, the wire and the gateway](twins.md) | Yes |
| [The failover rules, with their exceptions and thresholds](failover-thresholds.md) | A record. [Today's rules](../crates/edge/protocol/README.md) are beside the code. |
| [Hosts and mirrors](mirrors.md) | Yes |
| [The gate between the two edges](the-gate.md) | Yes |
| [When a child is given up](giving-up.md) | Yes |
| [A long link is not a full one](long-links.md) | Yes |
| [Two tests that the last fixes broke](marginal-tests.md) | Yes |
| [Getting the fault tests to pass](getting-the-fault-tests-to-pass.md) | A record |
| [Why a harsh grid was in fail-safe](harsh-field.md) | Yes |
| [Slack in deep trees](slack-in-deep-trees.md) | Yes |
| [Failover with no owner](hedging.md) | No: see [twins](twins.md) |
| [Making hedging cheap to start and to stop](cheap-hedging.md) | No: see [twins](twins.md) |
| [Rehoming: the device is the witness](rehoming.md) | No: see [hedging](hedging.md) |
| [Takeovers, again: splits, triple failures, false alarms and overload](takeovers.md) | No: see [hedging](hedging.md) |
| [Stand-ins: a split needs no agreement on sides](stand-ins.md) | No: see [hedging](hedging.md) |
| [A cut, on links that hold packets back](held-back-packets.md) | No: see [hedging](hedging.md) |
| [Heard, or hearing, but not both](one-way-cuts.md) | No: see [hedging](hedging.md) |
| [A site that nobody held, for ever; and frantic seeds](forgotten-claim.md) | No: see [hedging](hedging.md) |
| [A pole with more than its link can carry](swamped-poles.md) | No: see [twins](twins.md) |
| [Why boards with a quarter of a core collapsed](quarter-core.md) | In part: see [twins](twins.md) |

## When to send, and what it costs

| entry | does it stand? |
| --- | --- |
| [Who is told news, and what twins cost](news-and-bytes.md) | Yes |
| [Silence, derived from the rules](bands.md) | In part: see [news-and-bytes](news-and-bytes.md) |
| [Keepalives in place of check-ins](keepalives.md) | Yes |
| [A declared lease and pace, at the edge](declared-leases.md) | Yes |
| [A month at a long lease](a-month-at-a-long-lease.md) | A record |
| [Paths that carry only 576 bytes](narrow-paths.md) | Yes |
| [Short headers](short-headers.md) | Yes |
| [Saying that a node speaks another protocol](another-protocol.md) | Yes |
| [What a packet costs a controller](cost-of-a-packet.md) | Yes |
| [Control leaves QUIC for Noise sessions](noise-sessions.md) | Yes |
| [The transport between controllers](transport.md) | In part: see [noise-sessions](noise-sessions.md) |
| [A dial that finished late](late-dial.md) | In part: see [noise-sessions](noise-sessions.md) |
| [Pacing: a wave, against sending news at once](pacing.md) | No: see [bands](bands.md) |
| [The busiest board, and half of Central's bytes](busiest-board.md) | No: see [bands](bands.md) |
| [What a reading costs: waking up](wake-ups.md) | No: see [bands](bands.md) |

## Changing plans

| entry | does it stand? |
| --- | --- |
| [Deliver a plan, and then let it begin](activation.md) | Yes |
| [How slices spread, and how a plan replaces another](slices.md) | In part: see [activation](activation.md) |
| [The second after a deploy](deploy-burst.md) | A record |
| [What `promote` names](promote.md) | Yes |
| [A dropped output stays in the plan](dropped-in-the-plan.md) | Yes |
| [Outputs that nothing writes](dropped-outputs.md) | In part: see [dropped-in-the-plan](dropped-in-the-plan.md) |
| [Guarded deploys](guarded-deploys.md) | Yes |

## Writing to equipment

| entry | does it stand? |
| --- | --- |
| [A write is decided by one pure function of claims](claims.md) | Yes |
| [Programs meet only at the gateway](programs-apart.md) | Yes |
| [Why a cap that is put was late](a-cap-that-is-put.md) | Yes |
| [What a gateway believes, and how its versions survive](gateway-versions.md) | In part: see [boot-records](boot-records.md) |
| [Stamps: which copy of a `kept` row is the later](stamps.md) | Yes |
| [Why versions went back, and what a restarted gateway now waits for](boot-records.md) | Yes |
| [The gateway's drivers](drivers.md) | In part: see [equipment-identity](equipment-identity.md) |
| [A driver knows whom it is talking to](equipment-identity.md) | Yes |
| [Columns and spaces that change a row's meaning](ignored-columns.md) | Yes |
| [One manifest for each site](manifests.md) | Yes |
| [Keepers that die amid saves of facts and schedules](keepers-die-amid-saves.md) | Yes |
| [One edge for all plans](one-edge-for-all-plans.md) | Yes |
| [Overrides](overrides.md) | Yes, but manifests have replaced lifts and the lists in permits |
| [Schedules](schedules.md) | Yes, but rows now wait for their manifest |
| [The gateway: late writes, and the cost of leases](gateway.md) | No: see [gateway-versions](gateway-versions.md) |
| [The protocol side of an IEEE 2030.5 server](sep2-server.md) | Yes |
| [Declared ages: slow meters, and what a lease costs](declared-ages.md) | Yes |
| [A lease as IEEE 2030.5 controls](sep2-controls.md) | Yes |
| [Judging the IEEE 2030.5 server at its clients](sep2-at-the-clients.md) | Yes |
| [IEEE 2030.5 as a driver of the running cluster](sep2-on-the-cluster.md) | Yes |
| [IEEE 2030.5 subscriptions](sep2-subscriptions.md) | Yes |
| [Readings from an MQTT broker](mqtt.md) | Yes |
| [Breaking IEEE 2030.5 and MQTT](breaking-sep2-and-mqtt.md) | Yes |
| [Stock inverters](sunspec.md) | No: see [drivers](drivers.md) |

## The language

| entry | does it stand? |
| --- | --- |
| [Numbers](numbers.md) | Yes |
| [Parsing, checking and diagnostics](diagnostics.md) | Yes |
| [The reference: plain, and checked by SQLite](reference.md) | Yes |
| [The second edition of the language](second-edition.md) | In part: see [missing-timers](missing-timers.md) and [sure-commands](sure-commands.md) |
| [A fault makes a timer missing, never false](missing-timers.md) | Yes |
| [The compiler decides what ends a `hold` command](sure-commands.md) | Yes |
| [A missing reading reaches outputs by way of states](marks-through-states.md) | Yes |
| [A stop stops every leased output](a-stop-for-every-output.md) | Yes |
| [Every tool finds a device's feeder in one way](one-way-to-a-feeder.md) | Yes |
| [Why two programs do not settle](settling.md) | Yes |
| [Control quality, steps, and what `explain` predicts](control-quality.md) | Yes |

## The keepers

| entry | does it stand? |
| --- | --- |
| [A million inverters in closed loop](a-million-inverters.md) | Yes |
| [The keepers at a million](keepers-at-a-million.md) | Yes |
| [Keepers that cannot trust their disks](keeper-recovery.md) | Yes |
| [A leader from three keepers of five](a-bare-majority.md) | Yes |
| [The thread that runs Raft](the-raft-thread.md) | Yes |
| [Permits by area](permits-by-area.md) | Yes |
| [Planning by area](planning-by-area.md) | Yes |
| [Planning only what a change touches](incremental-planning.md) | In part: see [planning-by-area](planning-by-area.md) |
| [Compile speed, and the size of slices](compile-speed.md) | In part: see [planning-by-area](planning-by-area.md) |
| [Compiling in processes of its own](compiler-processes.md) | Yes |
| [A keeper that does not grow with age](bounded-history.md) | Yes |
| [Keepers on slow links](keeper-links.md) | In part: see [bounded-history](bounded-history.md) |
| [A founding takes fewer trips](a-quicker-founding.md) | Yes |
| [A queue of changes, and a keeper's memory](saves.md) | In part: see [compiler-processes](compiler-processes.md) |
| [Stored formats: numbers, frozen readers and fixtures](stored-formats.md) | In part: see [freezing-format-4](freezing-format-4.md) |
| [Format 5, and the end of going back](freezing-format-4.md) | Yes |
| [Recovering from a stolen substation controller](stolen-sealer.md) | Yes |

## The control room

| entry | does it stand? |
| --- | --- |
| [DNP3](dnp3.md) | Yes |
| [Looking at a grid by exception](looking-by-exception.md) | Yes |
| [Inspection when nobody holds a site](asking-gateways.md) | In part: see [looking-by-exception](looking-by-exception.md) |
| [Looking inside a running cluster](inspecting.md) | In part: see [asking-gateways](asking-gateways.md) |
| [History: summed at the gateway, explained afterwards](history.md) | Yes |
| [History at a million](history-at-a-million.md) | Yes |
| [Alarms live in the historian](alarms.md) | Yes |
| [SCADA](scada.md) | Yes |
| [Who may say that there is no stop](is-there-a-stop.md) | Yes |
| [One list of names, and `as`](names-that-tools-know.md) | Yes |
| [How a browser logs in](console-login.md) | Yes |

## Keeping a fleet

| entry | does it stand? |
| --- | --- |
| [Enrolling boards and rotating keys](keys.md) | Yes |
| [What must outlast a restore is signed again by a key that counts](rotation-and-restores.md) | Yes |
| [Letting a later build add a field](added-fields.md) | No: see [mending-the-judges](mending-the-judges.md) |
| [Packages](packages.md) | Yes |
| [`poletop-edge` had outgrown 8 MB again](the-size-of-the-edge.md) | Yes |
| [ARM boards, under QEMU](arm.md) | Yes |

## How faults are found

| entry | does it stand? |
| --- | --- |
| [Breaking twins](breaking-twins.md) | A record |
| [Breaking the last build](breaking-the-last-build.md) | A record |
| [The checks: believe the plant, and make the traces prove themselves](checks.md) | Yes |
| [Judging values that lack an optional reading](judging-omissions.md) | Yes |
| [Mending the judges, and bounding known issues](mending-the-judges.md) | Yes |
| [The simulator](simulator.md) | Yes |
| [The simulator at scale](simulator-at-scale.md) | Yes |
| [The simulator's cost, with twins](simulator-with-twins.md) | Yes |
| [A million, simulated](a-million-simulated.md) | Yes |
| [Random programs that exercise something](random-programs.md) | Yes |
| [The fault search, and what it found](fault-search.md) | Yes |
| [Searching the new core](searching-the-new-core.md) | A record |
| [The last searches](last-search.md) | A record |
| [The long search](the-long-search.md) | A record |
| [The search of the last round](the-search-of-the-last-round.md) | A record |
| [Testing and model-checking the gateway and the edge](model-checks.md) | In part: see [twins](twins.md) |
| [A model of site ownership and the device link](site-model.md) | No: see [model-checks](model-checks.md) |
| [Planted bugs](planted-bugs.md) | A record |
| [A test of cost counts instructions](counting-instead-of-timing.md) | Yes |
| [Fuzzing the remaining decoders](fuzzing.md) | Yes |
| [The promises, as an outsider listed them](../testbed/checks/outside/promises.md) | Yes |
| [The outside check](outside-check.md) | Yes |
| [One rig for every check on real processes](one-rig.md) | Yes |
| [The last check of the promises](the-last-check-of-the-promises.md) | A record |
| [Six independent checks, and the one that replaced them](independent-checks.md) | A record |
| [Breaking the fixes of W1 to W25](breaking-the-fixes.md) | A record |
| [Breaking the third design as it was built](breaking-the-third-design.md) | A record |
| [Breaking several programs, and declared time](breaking-teams-and-time.md) | A record |
| [Breaking the fault rules](breaking-the-fault-rules.md) | A record |
| [Breaking the fourth round's keepers, programs and leases](breaking-the-fourth-round.md) | A record |
| [The last check of the promises](the-last-check-of-the-promises.md) | A record |

## Changes to tests, and who checked them

| entry | does it stand? |
| --- | --- |
| [Sorting the tests before the edge is replaced](sorting-the-tests.md) | A record |
| [Changes to tests in the fourth round, reviewed](test-changes-fourth-round.md) | A record |
| [Changes to tests in the third round, reviewed](test-changes-third-round.md) | A record |
| [Changes to tests, reviewed](test-changes-last-round.md) | A record |
| [Later changes to tests in the last round, reviewed](test-changes-last-round-2.md) | A record |
| [The last changes to tests, reviewed](test-changes-last-round-3.md) | A record |
| [The final changes to tests, reviewed](test-changes-last-round-4.md) | A record |
| [The closing changes to tests, and the judge's new excuses, reviewed](test-changes-last-round-5.md) | A record |
| [Changes to tests, reviewed](test-changes.md) | A record |

## How it is measured

| entry | does it stand? |
| --- | --- |
| [Generating Lakeshore](lakeshore.md) | Yes |
| [Timing any program](timing-any-program.md) | Yes |
| [Timing the interfaces](timing-the-interfaces.md) | Yes |
| [Measuring a bad day](measuring-a-bad-day.md) | Yes |
| [The plant: physics, determinism and lag](plant.md) | In part: see [plant-with-gateways](plant-with-gateways.md) |
| [The plant's process, with a real gateway for each bus](plant-with-gateways.md) | Yes |
| [A plant for programs with state](plant-physics.md) | Yes |
| [OpenDSS: importing, and a second plant](opendss.md) | Yes |
| [Running on real processes](runner.md) | In part: see [plant-with-gateways](plant-with-gateways.md) |
| [The peers, and how fair they are](peers.md) | Yes |

## Figures

| entry | does it stand? |
| --- | --- |
| [Less for each turn](less-for-each-turn.md) | Yes |
| [Where the time goes](where-the-time-goes.md) | A record |
| [A start still collapses on a machine that could hold the grid](a-start-on-a-full-machine.md) | A record |
| [Overload outlasts its cause](overload.md) | A record |
| [What the fixes since a79917ef cost](what-the-fixes-since-a79917ef-cost.md) | A record |
| [The baseline of the third round](baseline-of-the-third-round.md) | A record |
| [The keepers' baseline](baseline-of-the-keepers.md) | A record |
| [What the fixes cost](costs-of-the-last-round.md) | A record |
| [Figures after the repairs](figures-after-the-repairs.md) | A record |
| [Figures of the new core, and the storm at 1,000 controllers](figures-of-the-new-core.md) | A record |
| [The suite on real processes, and what `explain` may accept](suite-on-real-processes.md) | A record |
| [Figures of the first round](figures-of-the-first-round.md) | A record |
| [The first working version](first-working.md) | A record |
| [Timing other programs, and the largest feeder](timing-steps.md) | A record |
| [The trade-offs again, on three new seeds](trade-offs.md) | A record |
| [Lakeshore on real machines](real-machines.md) | A record |
| [Half an hour at full load](soak.md) | A record |
| [The limits of the first design](first-promises.md) | A record |

## The repository

| entry | does it stand? |
| --- | --- |
| [Folders that show the layers](layout.md) | Yes |
| [One of each idea, and one meaning for each word](one-of-each.md) | Yes |
| [A second reading, as a new maintainer](a-new-maintainers-reading.md) | A record |
| [A manual by task](a-manual-by-task.md) | Yes |
| [Bounds that came from one draw](bounds-from-one-draw.md) | Yes |
| [First use, and the first whole run of the tests](first-use.md) | A record |
| [First use, after gateways and timers](second-first-use.md) | A record |
| [First use, after several programs and declared time](third-first-use.md) | A record |

## Where the designs that lost are

| design | commit |
| --- | --- |
| The edge whose standbys sleep | `fd85cddb` |
| Sending every frame to two hosts, with no mirrors | `2610704b` |
| Mirroring moves only to the next twin | `55c3341d` |
| Four ways to spare a busy part's bytes | `f8336414` |
| News by firm bands alone | `8dd72ebd` |
| A simple rival to bands | `f0679339` |
| Differential dataflow as the planner | `c040c51a` |

## Correctness

- [The keepers hold programs by name, and a key can be limited to some](programs-by-name.md)
- [Lost energy has a cause](causes.md)
- [Timing the history's questions](timing-the-history.md)
- [The areas begin a change in turn](areas-begin-in-turn.md)
- [Choosing between two logs that have diverged](diverged-logs.md)
- [How a gateway knows that a cut has no older reading](no-older-cut.md)
- [A proof of order that cannot overflow](a-proof-of-order.md): the design and its model
- [Floors and marks](floors-and-marks.md): that proof as it was built
- [Racing twins](racing-twins.md): why a change of route costs half a second, and how nodes avoid one
- [A better Central](a-better-central.md): with a standby it is as quick through failures and loss
- [Three old answers that cost a lease](three-old-answers.md): traced causes of rare fail-safes, and cures that are not in the tree
- [Abridged marks](abridged-marks.md): where the bytes between boards go, and a saving that is not in the tree
- [Nobody does without a reading that is known to be alive](known-to-be-alive.md), in part: see [claims](claims.md#an-answer-in-doubt-may-tighten)
- [Every place that replaces a stored file, or chooses between two](replacing-stored-files.md)
- [A reserve in the lease](reserve-in-the-lease.md)
- [A second reading of the tests and judges since a79917ef](second-reading.md)

## The fixes of release 0.6.0

| entry | does it stand? |
| --- | --- |
| [A sample's times](a-samples-times.md) | Yes |
| [Format 6, and a frozen replay of 0.6.0's log](freezing-format-5.md) | Yes |
| [A change must name each tag that it ends](naming-what-a-change-ends.md) | Yes |
| [One budget of time for the whole tree](one-budget-of-time.md) | Yes |
| [A device has one memory](one-memory.md) | Yes |
| [What the IEEE 2030.5 server remembers](sep2-unknown-is-never-free.md) | Yes |
| [One function for the bounds, and one comparison for each change](stop-bounds-and-overruling.md) | Yes |
| [A gateway keeps a stop's bounds](stop-bounds-at-the-gateway.md) | Yes |
| [What an override does to a device that no program has claimed](unclaimed-devices.md) | Yes |
| [One verdict for each device](verdicts.md) | Yes |
| [What programs share, as the tools see it](what-programs-share.md) | Yes |
| [A check of homes that draws its cases](a-check-of-homes-that-draws-its-cases.md) | Yes |
| [A change costs one message and its acknowledgement](cheap-changes.md) | Yes |
| [A check of stops, tags and "confirmed" that draws its own cases](drawn-stops.md) | Yes |
| [A check that one team cannot harm another](drawn-teams.md) | Yes |
| [Memos](memos.md) | Yes |
| [A halted rule overlooks the change that broke it](overlooking-a-change.md) | Yes |
| [What cannot change a setpoint sends nothing](quiet-stops.md) | Yes |
| [Nodes that are short of time rest, and sites return one by one](resting-and-letting-sites-in.md) | Yes |
| [Changes to tests since release 0.6.0, reviewed](test-changes-since-0.6.0.md) | Yes |
| [A check of latches, timers and commands that draws its cases](the-check-of-memory.md) | Yes |
| [Nothing ends by one calendar](two-calendars.md) | Yes |
| [A timer ends on the readings that prove it](witnesses.md) | Yes |
