# Keepers that cannot trust their disks

**Problem.** A keeper cannot tell that its disk is old, and Raft is safe only if no member forgets. In raft-rs a wiped
follower panics on the first heartbeat, because the leader remembers how far its log went.

## Options

These were weighed on paper. Only the second was built.

1. **Keep the Raft id, and add a recovery round** as in Viewstamped Replication. The leader's match index must be reset
   by hand, and old acknowledgements may still be on the way. Worse is a vote: R votes for C and restarts, recovers from
   three keepers who have not yet heard from C, and votes again in the same term. Closing that needs crash vectors on
   every message.
2. **A new Raft id at each start.** The leader swaps it for the old one by joint consensus. To Raft the old one is a
   member that died, so match index and votes need no code at all, and no vote or term is ever written to disk. It costs
   two log entries and a snapshot for each restart.

With no leader, four of five pledge themselves to the one with the best log, who begins a new Raft group from it. A new
cluster is the same with empty logs. Four, because a save is on three disks, one may be lost, and one keeper may be away.

## The model

`cargo test -p poletop-keeper --test model -- --nocapture`. Restarts are unlimited, and one disk may be lost. Elections
and changes of seats are single steps, and the set of keepers is fixed: replacing one is only in the search below.

| keepers | changes, elections, foundings | states | result |
| --- | --- | --- | --- |
| 3 | 2, 1, 2 | 463,255 | holds |
| 5 | 1, 1, 1 | 1,361,065 | holds |
| 5 | 1, 0, 2 (`KEEPER_MODEL=1,0,2`) | 2,840,971 | holds |
| 5 | 2, 1, 1 | | stopped after 30 s |

Each planted flaw loses a save: voting with an empty disk (in 7 steps), founding with three of five, founding without
the second round, and two lost disks. The second round looked like excess care. Without it, a keeper pledges, restarts,
rejoins the old group and helps it save, while its stale pledge still counts.

The first model counted crashes and kept every old acknowledgement, and finished nothing in 70 s. The second found a
lost save that was the model's own: it gave a seat to any incarnation that pledged, and the code gives it only to the
first that the founder hears. The model now has that rule, and pledges that go unheard.

## The search

`KEEPER_SEEDS=0..2000 cargo test -p poletop-keeper --test cluster faults`: 3 to 5 keepers, crashes with torn writes, old,
empty and full disks, cuts, pauses and replaced keepers, under puts, retries and reads. 2,000 seeds pass.
At ba74033, so did 1,000 more from 1,000,000, and 14,000 from 2,000,000 of `faults::the_archive_is_kept_too…`, which adds
archives that are damaged or slow to copy. The aim was 20,000, and the machine was needed.

Just before 9f6b7e99, that trial was run on seeds 1,000,000 to 1,019,999, of which the first 1,000 had been run on older code. Nothing saved was lost in any, and the first save after the faults took 10.0 s at worst.
But **two failed**, 1004445 and 1008601: saves went on, and one seat stayed empty. [Both causes are fixed](bugs/n-keeper-never-rejoins.md). With the fix on that same code, both pass.
At 1bd81a66 seeds 3,000,000 to 3,003,999 pass. Later, one of about 8,500 seeds from 7,000,000 failed: in 7005201 [two seats moved at once](bugs/n-two-seats-move-at-once.md), and no keeper was left with the archive.
With that fixed, as in 318038ed, **all 20,000 seeds from 8,000,000 to 8,019,999 pass**, and the first save after the faults took 10.6 s at worst. They take about 45 minutes of four cores in a release build.

It found a livelock (seed 108). A keeper that is not the best may found an era once it has lost patience, and patience
ran from when the leader was lost. After a long outage three had lost it at once, split the pledges, timed out together
and began again together, for ever. Patience now runs from when a founding became possible, and rivals give up at
different times.

Bugs planted in the real code, and taken out again:

| bug | caught by |
| --- | --- |
| a bare majority founds an era | two tests in `recovery.rs`, and 1 of 60 seeds |
| appends are acknowledged unwritten | the count of disks at each "saved", in every test |
| request ids are forgotten | `a_request_is_applied_once_whichever_leader_gets_it`, and most seeds |
| a leader answers reads without asking a majority | `a_leader_that_is_cut_off_neither_saves_nor_answers_reads`, but none of 60 seeds |

The fuzz target damages real messages between three keepers. It is slow: 8,465 runs in two minutes, with no panic.

## Publishing with no leader

A leader could acknowledge a save and die before anyone else knew that it was committed. The change was safe, but took effect only after
an election or a founding: 5 s on harsh links (seeds 6201, 8242, 14388). Weighed on paper:

1. **A follower of three knows**, since it and the leader are a majority. It does nothing for five keepers, or after a restart.
2. **Leaderless keepers compare logs.** That is most of an election, with Raft's subtlest case to get right again.
3. **The commit index on disk, beside the log.** A restarted keeper would need two ledgers, and the leader may still die before telling anyone.
4. **Log a step that says "revision r is committed", and answer once that is committed too.** Built. The step is proof wherever it is
   found, even uncommitted on an old disk, so a restarted keeper publishes if its disk ends with one.

It costs an answer one more round trip and sync. Slices leave as early as before. A restarted keeper whose disk ends in an unconfirmed change
still publishes nothing. The model does not cover this step; `recovery.rs` tests that a lone keeper publishes what was saved, and nothing else.

## When more is lost

Putting the keepers' old revision back in force under a higher number would undo operators' facts unasked. So they
publish nothing until someone deploys. Revisions then leap to the next million, since the keepers hear only of what
some controllers have seen.

## A calendar that is stepped while the keepers run

A check from outside stepped every calendar by a day, killed all keepers 4 s later, and saw a fact of 36 s end after 18.5. The mark that pairs
the keepers' clock with the calendar was written only with the log, so a step since then looked like time off. Now each keeper compares the
two at each tick, and writes a new mark by itself if they have parted by over 0.5 s. That needs no leader. A keeper that has not yet heard
one writes only the time that it is sure of, so that its calendar's guess can still be outvoted. A step in the last tick before a power cut
cannot be told from an outage. `calendars_that_are_stepped_while_the_keepers_run…` failed before the change.
