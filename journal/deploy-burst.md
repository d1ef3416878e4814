# The second after a deploy

With 1,000 controllers on one machine, a deploy to the whole grid left no idle CPU for about a second. Reactions in that second took up
to 1.4 s, and the plant lagged enough to make a run void.

The runs here are the case `changes` of the [fourth check](independent-checks.md#the-fourth), in a copy set to 900 controllers, with
`/proc/stat` read every 100 ms. It has three deploys, each as 3% of the controllers fail. **The machine was shared, and often busy**
with searches and builds that outrank the controllers, so each run is given with its median idle time. Alone, that is about 62%.
The build had no LTO. Nothing was measured at 1,000.

## What fills it

From `perf record -a -g`, in cores, for the worst 0.6 s of one deploy on a quiet machine:

| | before | during | does control wait for it? |
| --- | --- | --- | --- |
| controllers and plant | 9.8 | 16.2 | Yes. It is flat: two plans' frames, decoding, page faults. Seals are about 0.6. |
| the relay | 0.6 | 1.7 | Yes. |
| four followers' compiles | 0 | 3.0 | No. |
| disk threads, and kernel workers | 0 | 2.1 | No. |

The disk does more harm than its CPU suggests. Each slice is created, synced and renamed at every host and depot. On a busy machine the
plant's own CPU use halved while that went on, though it outranks the controllers and writes no file. Its cause was not found. The disk
is virtual, and the commonest sample in the disk threads was the call that notifies the host.

## What was tried

One run each, on seed 44030:

| | median idle | plant lag at p99, ms | |
| --- | --- | --- | --- |
| no writes at all | not measured | 1.7 | Only to find the cause. |
| no sync | 19% | 11.1 | Not kept: a power cut could then lose the old slice as well as the new. |
| every write put off by 0 to 3 s | 58% | 1.7 | Not kept: for a while no disk would have a site's new slice. Idle time still dipped for 0.6 s. |

Two changes were kept.

- **A copy of another site's slice is replaced 1 to 4 s later,** at random (`node/src/disk.rs`). A controller's own slice is written at
  once, and so is any that it has no file for. The price: if a site's home is dead, and its whole area loses power within 4 s of a change,
  its hosts may come back with the slice before. They then need a keeper, as with any old disk.
- **A follower starts its compile 1.2 s after the commit** (`keeper/src/desk/publishing.rs`). An election takes 2 s or more, so a new leader
  has had time to make its plan. The price: a depot that is cut off from the leader alone gets its slices 1.2 s later.

Not built:

- **Lower priorities.** Compiles are at nice 5 already. At `SCHED_IDLE` a busy board could starve a follower, and with it the next leader.
  The disk thread shares a lock with control, and mostly sleeps.
- **Remembering the sealer's certificate** would save half of the 0.6 cores, which is not worth a cache in the check of seals.

## Results

On a quiet machine, idle time stayed under 25% for 0.7 to 0.8 s after each deploy (three deploys), and now does for 0.2 to 0.3 s (five).
The lowest step is much the same: 4 to 10% before, and 8 to 15% now.

Every run follows, as median idle %, plant lag at p99 in ms, and the slowest reaction in ms. A lag over 20 is void.

| seed | before | the disk's change alone | both changes |
| --- | --- | --- | --- |
| 44030 | 62, 2.2, not judged | 42, 3.3, 490 | 16, 9.1, 634 |
| | 61, **20.8**, 736 | 6, **32.6**, not judged | 9, 17.5, 762 |
| | 16, **27.7**, 802 | | |
| | 14, **32.2**, not judged (under `perf`) | | |
| | 9, **53.7**, not judged (under `perf`) | | |
| 45030 | 18, **20.8**, 815 | 0, **65.4**, **some unanswered** | 61, 1.9, **1,015** |
| | 15, **50.1**, **1,232** | | 42, 2.4, 496 |
| | | | 7, 12.2, 612 |
| 46030 | 15, **22.7**, **1,959** | 9, 15.0, 524 | 50, **35.2**, 575 |
| | 3, **37.8**, **1,353** | | 0, 14.9, 608 |

Eight of nine runs were void before, and one of seven with both changes. In that one, other work took all idle time from about second 20.
No judged run broke a promise. This scenario has 85 spells of fail-safe even in simulation, and a busy machine still adds more: three of the
seven runs with both changes had 479 to 2,124. Before, three of six had 206 to 8,602.

`benches/run deploy fact deploy-amid-reboots --size 900 --seconds 20 --seed 7101`, at a load average of up to 129: a program was in force within 1,658 ms and a fact
within 943 ms, with no fail-safe in either. None of the three was void or broke a promise.

## Still open

**One reaction took 1,015 ms with both changes, on a quiet machine.** It began at second 2.52 of seed 45030, about 0.2 s after 27 controllers were killed and
just as new slices spread. One at the same moment took 1,232 ms before the changes. Its record was not kept. A run to look into it did not
show it (496 ms), and nor does the simulator (562 ms). So a takeover in the midst of a deploy can still miss the deadline.

## Wrong guesses

- That priorities were the answer. The compiles already gave way, and the disk hurt by more than its CPU.
- That a build at `SCHED_IDLE` would not disturb a run. The run with unanswered reactions was beside one, though other work ran too.
