# The journal

One file for each key decision: the problem, what was tried, the numbers, and the wrong guesses. An entry describes the code as it was
that day, and [docs/](../docs) says what is true now.

# The third round

- [The wrong answers that it began with](bugs/README.md#wrong-answers-of-ca7f9eb1)
- [Measuring a bad day](measuring-a-bad-day.md)
- [The baseline of the third round](baseline-of-the-third-round.md)
- [The keepers' baseline](baseline-of-the-keepers.md)
- [The simulator at scale](simulator-at-scale.md)
- [Finishing the model of twins](twins-model.md)
- [Sorting the tests before the edge is replaced](sorting-the-tests.md)
- [The gate between the two edges](the-gate.md)
- [Rules at the gateways](gateway-parts.md). *It waits for twins.*
- [Flat trees](flat-trees.md). *They wait for twins.*
- [Short headers](short-headers.md)
- [Judging values that lack an optional reading](judging-omissions.md)
- [Overrides](overrides.md)
- [The thread that runs Raft](the-raft-thread.md)
- [Permits by area](permits-by-area.md)
- [Planning by area](planning-by-area.md)
- [Looking at a grid by exception](looking-by-exception.md)
- [Stored formats: numbers, frozen readers and fixtures](stored-formats.md)
- [Breaking the fixes of W1 to W25](breaking-the-fixes.md)
- [Changes to tests in the third round, reviewed](test-changes-third-round.md)

# The round of repairs

- [Each bug: how it showed, its cause, its fix and what that cost](bugs/README.md)
- [The promises, as an outsider listed them](promises-listed.md), and [their check before and after the fixes](outside-check.md)
- [Changes to tests, reviewed](test-changes-last-round.md), [the later ones](test-changes-last-round-2.md), [more](test-changes-last-round-3.md), and [the last](test-changes-last-round-4.md)
- [What the fixes cost](costs-of-the-last-round.md)
- [Leads that nobody has followed](leads.md)

# The second round

## The gateway, and failover

- [Failover with no owner](hedging.md)
- [Twins: the child's end, the wire and the gateway](twins.md)
- [Making hedging cheap to start and to stop](cheap-hedging.md)
- [What a gateway believes, and how its versions survive](gateway-versions.md). *Continued in [boot-records](boot-records.md).*
- [Why versions went back, and what a restarted gateway now waits for](boot-records.md)
- [Control leaves QUIC for Noise sessions](noise-sessions.md)
- [The gateway's drivers](drivers.md)
- [Silence, derived from the rules](bands.md)
- [Inspection when nobody holds a site](asking-gateways.md)
- [Recovering from a stolen substation controller](stolen-sealer.md)

## The compiler and the language

- [Lanes, clusters and hubs](lanes-and-trees.md)
- [A cost model, gathering, and refusing what cannot run](cost-model.md)
- [The suite on real processes, and what `explain` may accept](suite-on-real-processes.md)
- [Aggregates over inequalities, and other heavy circuits](running-totals.md)
- [Planning only what a change touches](incremental-planning.md)
- [The second edition of the language](second-edition.md)
- [Control quality, steps, and what `explain` predicts](control-quality.md)

## Keepers and the control room

- [Compiling in processes of its own](compiler-processes.md)
- [A keeper that does not grow with age](bounded-history.md)
- [What `promote` names](promote.md)
- [Outputs that nothing writes](dropped-outputs.md)
- [Guarded deploys](guarded-deploys.md)
- [History: summed at the gateway, explained afterwards](history.md)
- [Alarms live in the historian](alarms.md)
- [SCADA](scada.md)

## The repository

- [Folders that show the layers](layout.md)
- [One of each idea, and one meaning for each word](one-of-each.md)
- [A second reading, as a new maintainer](second-reading.md)
- [First use, after gateways and timers](second-first-use.md)

## Testing and measuring

- [Searching the new core](searching-the-new-core.md)
- [Testing and model-checking the gateway and the edge](model-checks.md)
- [Six independent checks, and the one that replaced them](independent-checks.md)
- [Changes to tests, reviewed](test-changes.md)
- [Changes to tests in the last round, reviewed](test-changes-last-round.md), [the later ones](test-changes-last-round-2.md), [more](test-changes-last-round-3.md), and [the last](test-changes-last-round-4.md)
- [The plant's process, with a real gateway for each bus](plant-with-gateways.md)
- [A plant for programs with state](plant-physics.md)
- [The peers, and how fair they are](peers.md)
- [Figures of the new core, and the storm at 1,000 controllers](figures-of-the-new-core.md)
- [The last searches](last-search.md)
- [Why boards with a quarter of a core collapsed](quarter-core.md)
- [Figures after the repairs](figures-after-the-repairs.md)

# The first round

These describe the code as it then was, with its old folder names. Sites then had holders, claims and epochs, and controllers
wrote to equipment. An entry with no note still explains today's design, though its figures may be old.

## The compiler

- [Numbers](numbers.md)
- [Parsing, checking and diagnostics](diagnostics.md)
- [The reference: plain, and checked by SQLite](reference.md)
- [Random programs that exercise something](random-programs.md)
- [Localization: ground the program, then place it](localization.md). *Partly superseded by [cost-model](cost-model.md).*
- [Trees and standbys](trees.md). *Partly superseded by [lanes-and-trees](lanes-and-trees.md).*
- [Small feeders are headed by a pole](small-feeders.md)
- [Compile speed, and the size of slices](compile-speed.md). *Partly superseded by [incremental-planning](incremental-planning.md).*
- [Evaluating afresh, or incrementally](afresh-or-incremental.md). *Superseded: the engine now reruns only what a frame changed.*

## The controller

- [Frames and cuts: the root answers each child at once](frames-and-cuts.md). *Partly superseded by [lanes-and-trees](lanes-and-trees.md).*
- [Pacing: a wave, against sending news at once](pacing.md). *Superseded by [bands](bands.md).*
- [The busiest board, and half of Central's bytes](busiest-board.md). *Superseded by [bands](bands.md): there is no easy pace.*
- [Why two programs do not settle](settling.md)
- [What a reading costs: waking up](wake-ups.md). *Superseded by [bands](bands.md).*
- [Rehoming: the device is the witness](rehoming.md). *Superseded by [hedging](hedging.md).*
- [Takeovers, again: splits, triple failures, false alarms and overload](takeovers.md). *Superseded by [hedging](hedging.md).*
- [Stand-ins: a split needs no agreement on sides](stand-ins.md). *Superseded by [hedging](hedging.md).*
- [A cut, on links that hold packets back](held-back-packets.md). *Superseded by [hedging](hedging.md).*
- [Heard, or hearing, but not both](one-way-cuts.md). *Superseded by [hedging](hedging.md).*
- [A pole with more than its link can carry](swamped-poles.md). *Partly superseded by [hedging](hedging.md).*
- [How slices spread, and how a plan replaces another](slices.md). *Its switching is superseded: [each gateway now chooses](../crates/edge/gateway/src/leaf/mod.rs) when to change plans.*
- [The second after a deploy](deploy-burst.md). *Of the first core.*
- [The gateway: late writes, and the cost of leases](gateway.md). *Superseded by [gateway-versions](gateway-versions.md).*
- [The transport between controllers](transport.md). *Partly superseded by [noise-sessions](noise-sessions.md).*
- [A dial that finished late](late-dial.md). *Partly superseded by [noise-sessions](noise-sessions.md): control no longer waits for QUIC.*
- [Stock inverters](sunspec.md). *Superseded by [drivers](drivers.md).*
- [ARM boards, under QEMU](arm.md)

## Keepers and operators

- [Keepers that cannot trust their disks](keeper-recovery.md)
- [Keepers on slow links](keeper-links.md). *Partly superseded by [bounded-history](bounded-history.md).*
- [A queue of changes, and a keeper's memory](saves.md). *Partly superseded by [incremental-planning](incremental-planning.md) and [compiler-processes](compiler-processes.md).*
- [Looking inside a running cluster](inspecting.md). *Partly superseded by [asking-gateways](asking-gateways.md).*
- [How a browser logs in](console-login.md)
- [First use, and the first whole run of the tests](first-use.md)

## Finding faults

- [The checks: believe the plant, and make the traces prove themselves](checks.md)
- [The simulator](simulator.md)
- [The fault search, and what it found](fault-search.md). *Continued in [searching-the-new-core](searching-the-new-core.md).*
- [A site that nobody held, for ever; and frantic seeds](forgotten-claim.md). *Superseded by [hedging](hedging.md).*
- [Planted bugs](planted-bugs.md). *Its bugs were those of the first core.*
- [A model of site ownership and the device link](site-model.md). *Superseded by [model-checks](model-checks.md).*
- [Fuzzing the remaining decoders](fuzzing.md)

## Measuring

- [Generating Lakeshore](lakeshore.md)
- [The plant: physics, determinism and lag](plant.md). *Partly superseded by [plant-with-gateways](plant-with-gateways.md).*
- [OpenDSS: importing, and a second plant](opendss.md)
- [Running on real processes](runner.md). *Partly superseded by [plant-with-gateways](plant-with-gateways.md).*
- [The first working version](first-working.md)
- [Timing other programs, and the largest feeder](timing-steps.md). *Of the first core.*
- [The trade-offs again, on three new seeds](trade-offs.md). *Of the first core.*
- [Lakeshore on real machines](real-machines.md). *Of the first core.*
- [Half an hour at full load](soak.md). *Of the first core.*
- [Figures of the first round](figures-of-the-first-round.md). *Superseded by [figures-of-the-new-core](figures-of-the-new-core.md).*
- [The limits of the first design](first-promises.md). *Superseded by [the promises](../docs/promises.md).*
