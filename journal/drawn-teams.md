# A check that one team cannot harm another

Under release 0.6.0 a limited key could have a crew's tag refused, send an override to the wrong feeder, or silence an alarm. Each way got a story, but the next would be as hidden. So a tester (a model) who wrote none of the code wrote [`drawn/teams`](../testbed/checks/drawn/README.md).

## How it judges

A model of every tool would have been as large as the tools. So the same run is played twice at once, with and without the other program, and the grid without it says what is right. A small model gives only each inverter's limit, and tells when that grid has taken a step in. Without it, two answers that are both stale would agree.

The other program changes one part at a time, and keeps what the keepers accept. One that was drawn whole would nearly always be refused. Its claims all end in .25, so the `take` is plain at the equipment.

## Wrong guesses

- That a gap in the history, beside a state that lives at feeders, was a loss. Nobody ran those gateways, and the historian only waited a few seconds for them. They also made `put --wait` exit with 4, rightly, so the check no longer draws them.
- That a column which no program declares is ignored. An override of a feeder follows a column `feeder` of `inverter.csv` all the same.

## The seeds

| build | seeds | outcome |
| --- | --- | --- |
| `d9c0dde5` | 1 to 30, of 8 steps | 18 broke. In 2 and 27 an override followed the other team's columns. In 21 its state had a tag refused, and in 22 and 25 its fault a tag or a cap. In eight its input hid voltages from `watch` or SCADA, and in four its names hid a view or a state. `run` plays 21 and 27. |
| | 34, 40 and 56, picked for drawing the same topology over other columns | In each the history had the inverters on the wrong feeders. |
| That day's `main` | About 30, while the check was being written | They found [a range](bugs/a-limited-keys-range-ends-the-record-of-energy.md), [columns](bugs/another-teams-columns-turn-scadas-measurements-invalid.md) and [a view](bugs/another-teams-view-turns-scadas-over-voltage-invalid.md). |
| | 101 to 141 and 201 to 203, of 20 steps | 40 were kept. 106 found [a `fresh`](bugs/another-teams-fresh-invents-a-dead-meters-energy.md), and 127 [a dropped output](bugs/a-dropped-hold-output-is-overdue-for-its-programs-lease.md). |

Seeds 128 and 135 were the judge's faults. `watch` may show a shared reading that only the other's range admits, and `status` rightly says that the stop leaves the other's own output running.

The aim was 500 new seeds. Two cores play about three a minute.
