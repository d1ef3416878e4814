# The journal

One file for each key decision: the problem, what was tried, the numbers, and the wrong guesses.

## The compiler

- [Numbers](numbers.md)
- [Parsing, checking and diagnostics](diagnostics.md)
- [The reference: plain, and checked by SQLite](reference.md)
- [Random programs that exercise something](random-programs.md)
- [Localization: ground the program, then place it](localization.md)
- [Trees and standbys](trees.md)
- [Small feeders are headed by a pole](small-feeders.md)
- [Compile speed, and the size of slices](compile-speed.md)
- [Evaluating afresh, or incrementally](afresh-or-incremental.md)

## The controller

- [Frames and cuts: the root answers each child at once](frames-and-cuts.md)
- [Pacing: a wave, against sending news at once](pacing.md)
- [Control quality, steps, and what `explain` predicts](control-quality.md)
- [The busiest board, and half of Central's bytes](busiest-board.md)
- [Why two programs do not settle](settling.md)
- [What a reading costs: waking up](wake-ups.md)
- [Rehoming: the device is the witness](rehoming.md)
- [Takeovers, again: splits, triple failures, false alarms and overload](takeovers.md)
- [Stand-ins: a split needs no agreement on sides](stand-ins.md)
- [A cut, on links that hold packets back](held-back-packets.md)
- [Heard, or hearing, but not both](one-way-cuts.md)
- [A pole with more than its link can carry](swamped-poles.md)
- [How slices spread, and how a plan replaces another](slices.md)
- [The second after a deploy](deploy-burst.md)
- [The gateway: late writes, and the cost of leases](gateway.md)
- [The transport between controllers](transport.md)
- [A dial that finished late](late-dial.md)
- [Stock inverters](sunspec.md)
- [ARM boards, under QEMU](arm.md)

## Keepers and operators

- [Keepers that cannot trust their disks](keeper-recovery.md)
- [Keepers on slow links](keeper-links.md)
- [A queue of changes, and a keeper's memory](saves.md)
- [Looking inside a running cluster](inspecting.md)
- [How a browser logs in](console-login.md)
- [First use, and the first whole run of the tests](first-use.md)

## Finding faults

- [The checks: believe the plant, and make the traces prove themselves](checks.md)
- [The simulator](simulator.md)
- [The fault search, and what it found](fault-search.md)
- [A site that nobody held, for ever; and frantic seeds](forgotten-claim.md)
- [Planted bugs](planted-bugs.md)
- [A model of site ownership and the device link](site-model.md)
- [Fuzzing the remaining decoders](fuzzing.md)
- [Changes to tests, reviewed](test-changes.md)

## Measuring

- [Generating Lakeshore](lakeshore.md)
- [The plant: physics, determinism and lag](plant.md)
- [OpenDSS: importing, and a second plant](opendss.md)
- [Running on real processes](runner.md)
- [The first working version](first-working.md)
- [The peers, and how fair they are](peers.md)
- [Timing other programs, and the largest feeder](timing-steps.md)
- [The trade-offs again, on three new seeds](trade-offs.md)
- [Lakeshore on real machines](real-machines.md)
- [Half an hour at full load](soak.md)

The independent checks, with their own code and results, are in [checks/independent](../checks/independent).
