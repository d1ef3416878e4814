# A keeper that does not grow with age

## The problem

The ledger held every change ever saved, and every restart needs the whole ledger as a snapshot. A snapshot could be
64 MB at most. With 56 deletes of absent rows, each near 1 MB, the role `operate` made it impossible for a restarted keeper to
rejoin. Ordinary puts would have done the same in time.

## What was done

Three things were wrong, and each is fixed by itself: a change is limited to 16 KiB apart from its files, the history is
trimmed, and a snapshot has no size limit ([below](#one-piece-at-a-time)).

Where the trimmed records go was the real choice.

- **Each keeper appends to a text file.** It is the simplest, and easy to read. But once each keeper has had its disk replaced,
  which the keepers are built to survive, the trail is gone.
- **The archive travels with the snapshot.** Then a restart again takes longer with age.
- **Each keeper has an archive, and fills its gaps from the others in the background (chosen).** A keeper rejoins without it.
  The archive also has the requests' ids, so that one id is still applied once after its record is trimmed.

The first design took any hole in the revision numbers for a gap. But revisions jump at each revocation and each loss. So
each record now names the revision before it, and a gap is exact.

## Figures

`cargo test -p poletop --test operator long_life -- --nocapture` makes 10,000 puts on three real keepers, and restarts one on an
empty disk after each thousand. Debug build, on a busy machine. For the last two columns its ten rounds were raised to 40.

| puts | 1,000 | 5,000 | 10,000 | 20,000 | 40,000 |
| --- | --- | --- | --- | --- | --- |
| the leader's memory, kB | 8,176 | 10,128 | 9,548 | 11,068 | 11,136 |
| the largest store, kB | 2,180 | 2,956 | 2,956 | 2,324 | 2,324 |

The archive was 35 MB after 10,000 puts. Each record repeats the certificate of its operator, in hex.

**A wrong guess:** with compiling gone from the controller's process, we removed the settings that make glibc give memory
back. Memory then rose steadily from 8.2 to 12.3 MB in 10,000 puts. With the settings back it stays between 9 and 11.5 MB.

## One piece at a time

The keepers had their own sliding window, retransmission timer and round-trip estimate on top of QUIC's streams, and a second
estimate that slowed elections. Commit 763ba6c has them. We meant to delete all of it, and send each Raft message whole. Two things
had to stay. The transport holds 64 MB at most, so a snapshot of any size needs pieces and receipts. And Raft repeats an entry at
each heartbeat, so something must hold the copies back. What is left sends one piece, waits for its receipt, and repeats it after a
fixed time.

The keepers' bench loses 5% of whole messages on its harsh link, which the real transport does only when a connection breaks.
Seconds to save a grid model of 2.2 MB there, and until the last follower has it too. Median / worst of 32 seeds of
`a_large_grid_model_crosses_harsh_links_about_once`, simulated:

| | saved | last follower, after that |
| --- | --- | --- |
| before: 2 to 16 pieces of 8 kB, a timer that follows the receipts | 65 / 79 | 18 / 97 |
| one piece of 64 kB | 80 / 126 | 46 / 92 |
| one piece of 32 kB | 86 / 126 | 37 / 72 |
| **one piece of 16 kB (chosen)** | 98 / 118 | 20 / 52 |

The first try, 64 kB, failed that test: a lost piece cost 22 s. The seeds also showed a flaw that the old code shared. If the
follower's acknowledgement was lost, Raft sent the whole entry again, and at 16 kB the worst case was 163 s. The leader now sends an
empty append in place of each copy that it holds back, and a follower that has the entry acknowledges that.

The price is 16 kB for each round trip. By arithmetic, Lakeshore's model of 443 kB takes 1.1 s at a round trip of 40 ms. An ordinary put fits
a packet, and is not affected.

Without the estimate for elections, the time from killing the leader to the next save on mesh radio is 15.7 / 45 s, and with it
15.8 / 30 s (40 seeds; the worst case was 51 s on the commit before, so it is noisy). Faster links do not change. We deleted it.
`cargo test -p poletop-keeper --test cluster links -- --nocapture` shows these.
