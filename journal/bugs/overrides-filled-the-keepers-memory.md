# Overrides filled the keepers' memory, and then not even a lift was saved

**Who found it.** A tester (a model) who wrote none of the code.

**How it showed.** Row L1 of the list of a79917ef. With `memory_mb = 200`, about 320 overrides on a feeder of 8,000 inverters left no leader. With 150, the keepers never saved again after a restart.

**The cause.** Only their number was limited, and each holds the id of every device that it covers. Facts and schedules had a guard each, but each guard counted only its own part of the snapshot.

**The fix.** There is one estimate of the whole ledger, in `footprint.rs`, and every change that adds to it is judged by that. The stop, a lift and a delete are never judged so. An override of a few devices may use the
margin that larger changes leave, as a single row may.

Overrides still gain the devices that a deploy adds to their rows with no check, since none may be left uncovered.

**Its test.** `keeper/tests/cluster/full.rs`.

**Its cost.** Keepers with little memory refuse large overrides sooner, and so facts or schedules when they have much of both.
