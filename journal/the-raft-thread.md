# The thread that runs Raft

**Problem.** With a million inverters the first deploy cost three or four leaders, or was never saved ([the baseline](baseline-of-the-keepers.md)). The keeper's one thread deflated
the entry for each follower, at 15 ns a byte, and so sent no heartbeat for longer than an election. It also synced the store, and decoded each entry three times. Its one queue was shared
with requests for permits, which filled it.

## Options

| | |
| --- | --- |
| Deflate each piece as it is sent | No turn is long, but the thread still does all the work, on one core. Not built. |
| A watchdog thread that sends heartbeats for a busy keeper | It would also hide a keeper that is stuck, and `status` and a stop would still wait. Not built. |
| Raft's asynchronous writes | It would also let the leader write while it sends. But founding rests on the log in memory being the log on disk. Not built. |
| **Chores, and heartbeats during a pause** | The order of everything that Raft sees stays as it was. |

A *chore* is a closure for another thread, with what the keeper then does with its result (`keeper/src/chores.rs`). Under an estimated 3 ms it is done on the spot, so small grids run as before.
Packing a parcel, sealing permits and indexing the grid model go on beside Raft. Unpacking, checking, encoding for the disk and applying a large entry make the keeper *pause*, as a write always has.

While it is paused a leader sends heartbeats that it makes itself, and a follower that hears its leader answers. Neither promises anything about the log. For a write this lasts only 0.5 s for each
megabyte, so a leader whose disk hangs is still replaced. A parcel is packed once for all followers, in blocks of 1 MB on every core.

The service has three queues, served in this order: consensus, operators, and the field.

**A queue that we had not counted.** With all that done, a first deploy at ten times Lakeshore still cost a leader in 4 runs of 5, though no turn of the keeper's thread took 250 ms. `/proc/net/udp` showed why. When 1,249 depots
called at once, the kernel dropped 19,000 packets at the leader's socket in 10 s, its followers' among them. Each other keeper now has a connected socket on the same port, with its own buffer, which is read first (`daemon/src/socket/reserved.rs`).
With that, none of 4 runs lost its leader. The slices still reach the depots only after about 48 s, as they did before any of this, and once took 35 s at three times Lakeshore. That looks like a stall of 30 s, and was not traced.

## What it gained by itself

**These are single runs, with five keepers, their compilers and all the depots on four cores of a busy machine.** They compare designs, and say little of real boards. Seed 1, with no reserved buffers yet:

    python3 benches/keepers 1 3 10 --only first-permits blackout

| seconds, before and after | 38,000 inverters | 114,000 | 380,000 |
| --- | --- | --- | --- |
| the first deploy is saved | 2.6; 2.2 | 4.7; 4.1 | 17.6; 11.8 |
| the first permits | 0.85; 0.97 | 4.2; 3.8 | 6% in 50, with 12 new leaders; 19.7, with none |
| permits after a blackout of the keepers too | 2.1; 2.6 | 14.8; 10.0 | none in 50; none in 50 |

**Roofline.** A model of a million inverters is about 42 MB. Deflating it takes 0.16 s on four cores, where four copies on one took 2.5 s. Four followers' copies, at perhaps a quarter of that size, are 3.4 s of a 100 Mbit/s link, so the link is now the limit.

## Still on the thread

- Encoding a proposal and applying it to the leader's copy of the ledger. That is in proportion to the change. The log says "the keeper's thread was held up" if a turn takes 250 ms.
- Syncing the archive, once in 500 changes, and reading it.
- The control thread carries the keeper's packets, so a long turn of that one delays them too.

A small entry still waits behind a large one that is already in the log.

**Tests.** `keeper/tests/cluster/large.rs` slows the chores until one deploy takes over 20 s, and kills leaders amid a deploy, a blackout and a move of 2,200 devices. One of the random searches hands over every chore. All four searches passed seeds 9100000 to 9104999, which is 20,000 trials.
