# Keepers on slow links

All times here are simulated, with five keepers, from `cargo test -p poletop-keeper --test cluster links -- --nocapture`.
A write or a compile takes 1 to 20 ms there, so a real grid's compile time comes on top. Median / worst of 40 seeds:

| | standard | harsh (400 ms round trip, 5% loss) | mesh (0.9 s, 30% of tries resent) |
| --- | --- | --- | --- |
| a put is saved | 76 / 93 ms | 426 / 466 ms | |
| ...after the leader is killed | 2.2 / 5.0 s | 3.9 / 10 s | 16 / 27 s |
| ...after a power cut to all | 0.5 / 1.0 s | 2.8 / 4.0 s | 10 / 12 s |

Idle, the five send 15 messages and about 560 bytes a second between them, and write nothing.

## Large messages

raft-rs sends an entry again at each heartbeat until it is acknowledged, and a grid model takes a minute on a harsh
link. So large messages are compressed and go in pieces, one message to a peer at a time.

| | 2.2 MB at 16 kB/s: saved in, bytes to four followers | 0.86 MB at 4 kB/s |
| --- | --- | --- |
| 4 pieces of 32 kB, one timer that only doubles | 77 s, 4.9 MB; a follower still lacked it a minute later | |
| a timer for each piece, following the receipts | 87 s, 5.5 MB | not in 300 s, 11.3 MB |
| 2 to 16 pieces of 8 kB, by how prompt receipts are | 62 s, 3.5 MB | 154 s, 2.2 MB |

The first gave a whole transfer up at its fifth stall, however far it had got. The second kept more on the way than the
link could carry within its longest wait.

Every restart needs a snapshot, and that took 81 s on the harsh link. The keeper now reports the hashes of the grid
models on its disk, and the snapshot leaves them out: 2.9 s.

The 1,000-controller Lakeshore is 1.32 MB of CSV; zlib makes it 443 kB at level 1 and 358 kB at level 6, in eight times
the time. That is spent on the leader's thread for each follower, so level 1 it is.

## A queue of programs

In 31 [frantic seeds](forgotten-claim.md#frantic-seeds) of 40,000, saves outlasted the lull. In seed 1000771 the leader was a pole, on 256 kbit/s. Only the entry that a follower
needed next went by the courier. Those after it went at once, uncompressed, each as a message of several packets, and they overtook each other. The follower
rejected the early ones, and at its next acknowledgement Raft sent all the rest again. So each program that was saved cost a copy of the whole queue.

Seconds from the healing to the last answer, in 17 of those seeds with 12 draws of the links each. Convergence cannot be checked after 15, and the run ends at 20.

| | median | worst | of 204, over 15 |
| --- | --- | --- | --- |
| before | 16.0 | 20 | 130 |
| 32 proposals on their way, not 8 | 15.0 | 20 | 101 |
| messages of 64 kB, not 4 | 11.8 | 20 | 48 |
| all that is over a packet goes by the courier, and Raft is told of what must wait | 7.3 | 16.7 | 2 |
| the last two together | 6.5 | 14.4 | 0 |
| all three | 4.0 | 13.6 | 0 |
| **and a follower skips what is committed (chosen)** | 4.0 | 12.3 | 0 |
| that, with 8 proposals | 6.3 | 16.1 | 1 |
| that, and of revisions committed together only the last is pushed | 4.0 | 10.2 | 0 |
| that, but Raft is not told of what must wait | 4.3 | 9.2 | 0 |

So a follower gets one batch at a time, with all that it lacks, compressed together. In the keepers' own test, 25 copies of a program cost 934 kB before and about 26 kB after.

- **We suspected the courier's stop-and-wait.** It was the part that worked, and the fix is more of it. Compiling deploys one at a time, 20 ms each, was not the cause either.
- **Skipping what is committed** came from a stall of 7 s. A small entry overtook the batch that also held it and was committed, and raft-rs then ignored the whole batch.
- **The last row looked best, and simplest.** But with a program every 0.4 s and a round trip of 1 s, its median save took 5.1 s. The chosen one takes 2.6 s, and
  before it was 2.1 s. That is the price: on links with room to spare, a large entry may wait a round trip for the one before. Entries that fit a packet wait only behind a batch.
- Pushing only the last revision gained too little for another rule.

Of seeds 1,000,000 to 1,039,999, four now fail, and none for want of a lull. Two are 1028688 and 1033508, as before. In 1011525 and 1021868, which passed
before, every save was answered in time, and setpoints then lapsed after the deadline for convergence. Of 40 other draws of the links, one and none fail. [What became of them](swamped-poles.md).

## Elections on mesh radio

After the leader is killed, median / worst:

| | mesh | standard |
| --- | --- | --- |
| timeouts fixed at 2 to 3.5 s | 20 / 56 s | 2.2 / 2.8 s |
| slower after each term with no leader (a wrong guess) | 18 / 62 s | 2.3 / 7.5 s |
| slower by the measured round trip, up to four times | 18 / 45 s | 2.2 / 2.8 s |

A trace showed candidates giving up while their votes were still on the way. The gain is small, and the worst of 40 is
noisy: an unrelated change moved the last row to 16 / 27 s and 2.2 / 5.0 s. raft-rs sends each request for a vote only
once; repeating it is the next thing to try.

## A real grid

Five real keepers with the 1,000-controller Lakeshore and no other controllers, release build without LTO, on a shared
machine at a load of 200 on 32 cores: `poletop deploy` took 2.5 s, and four `poletop put`s 1.2 to 1.8 s each. A put
compiles the whole grid again, and `poletop explain` alone takes 1.2 s of CPU on it. So a fact within 1 s is **not
shown** at this size; compiling only the scopes that a fact touches is the way there. Each keeper held about 265 MB,
and a substation controller with a dormant keeper 11 MB.

## Smaller choices

- The leader compiles a change once, both to judge it and to publish it. A put costs one compile, two syncs in a row and
  one round trip. Changes go one at a time, so a large grid takes one change for each compile time.
- Nothing else happens while a write is under way. That gives up Raft's parallel write at the leader. In return the log
  in memory is the log on disk, and an entry that a full disk refused was never sent. It may [still be on that disk](bugs/s04-refused-change-takes-effect.md).
- Refusals are logged too. Otherwise a late copy of a refused request could be saved after the program had changed.
