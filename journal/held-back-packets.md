# A cut, on links that hold packets back

It follows [takeovers.md](takeovers.md#false-takeovers). All figures are simulated.

## The problem

The [fourth independent check](independent-checks.md#the-fourth) kept missing the 1 s deadline in one way. A quarter of all packets are held back for up to
400 ms, a pole is cut off, and its sensor goes over the limit at that moment. We had listed it as a limit, and blamed the standby's *doubt*, the wait of up to 350 ms that keeps
false takeovers down.

To see it often, we played only that: grids of 70 controllers and 900 inverters, and eleven cuts of 2.5 s in 100 s, two in three of them one way. `benches/held-back` does it.

**The guess was wrong.** In the 22 slowest takeovers the doubt had nearly always run out long before. The standby was waiting for the *holder* to say that it was out of touch,
which took up to 1.2 s. There were three reasons, and one for a heartbeat:

1. An answer that had been held back counted as proof that the parent hears us *now*.
2. Held packets swelled the measured round trip, and with it the holder's patience, from 370 ms to 550 or more.
3. Only then did the standby begin to ask around, which took another 130 ms.
4. A heartbeat that was sent before the cut could arrive 370 ms after it, and end the standby's inquiry.

## Options

Seeds 1 to 192, about 1,730 episodes. "Other sites moved" counts takeovers of sites that were not cut off.

| | over 1 s | worst of a run: median, and 90th percentile, ms | other sites moved | busiest, frames/s |
| --- | --- | --- | --- | --- |
| as it was (`a7d5f48`) | 16 | 794, 984 | 254 | 240 |
| P: a standby that holds the parent need not wait for the holder's word | 7 | 775, 913 | 39 | 241 |
| and B: an answer is dated when it was due | 1 | 750, 865 | 48 | 241 |
| and A: so is a late heartbeat | 3 | 711, 829 | 34 | 242 |
| those three, and a round trip that ignores lone outliers | 1 | 675, 805 | 224 | 264 |
| those three, and Q: the standby asks around once a second heartbeat is overdue | 2 | 699, 815 | 34 | 243 |
| **and T: "in touch" ignores a swollen round trip** | 0 | 697, 807 | 29 | 247 |

The better round trip was the quickest, but it shortens every wait that rests on it, so more frames went to all of a parent's hosts. T shortens only the one.
We had expected P to cost false takeovers, and it saved most of them. We think that is because the holder is pinged for longer, but did not look.

On seeds 1001 to 1320, which we had not tuned on, **1 of 2,891 reactions took over 1 s (1,031 ms), against 24 of 2,888 (up to 1,235).** Seeds 601 to 920 gave 2 against 26.
The median controller sends 3% more on such links. The options were switches in a scratch build, and were not committed.

## What went wrong on the way

- **Q first asked after a fixed 200 ms.** One lost heartbeat of the slow kind is a longer silence than that, so calm links sent 7% more bytes. It now waits for a second heartbeat, and they send 0.2% more.
- **On links that had suddenly gone slow it nearly tripled the packets** (11,690, where a test allows 10,002). Like stand-ins, A, B, Q and T now stop after two slow round trips.
- **On harsh links none of it helped.** In 56 seeds of the check's `harsh` there were 25 misses before, and 16 to 31 with one option or another, mostly with more fail-safe. So slow links are left as they were.
- Having a child report its own stricter "in touch" to its parent gained nothing (2 misses against 1), and was dropped.

## What is left

Any packet may be held for 400 ms, and a reaction through a takeover needs five or six in a row, so the tail can be thinned and not cut off. The fourth check on real processes then had one of 1,014 ms, with a root and its head
cut off together: the takeover took 640 ms, and one child the rest.

These links also keep the busiest board over 400 frames a second: 425 to 470 in three simulations of `reordered-churn` at full size, against 392 to 467 before. On a grid of 200, a third of its
frames are heartbeats in packets of their own. Letting a crowded parent's children keep their slow tick through a late answer, or skip a resend, changed it by under 5%, and neither was kept.

## Again: the estimates themselves

The [fifth check](independent-checks.md#the-fifth) then had a reaction of 1,156 ms and a takeover of 1.7 s, both half a second after the start. The first round trips of a session had been
measured while 1,000 processes were starting, and every wait that rests on them was long.

- **R:** of a session's first five samples the least counts, and any quick answer to a ping lowers the estimate. In that first storm, played four times each on real processes, takeovers of over 1 s fell from 5 to 1 in 44. The worst was still 1.3 s.

R made `a_pole_that_is_cut_off_while_packets_are_held_back` fail, at 1.00 s. We nearly reverted it as bad luck, but printed the messages first. The holder had believed an answer that was 340 ms old, because
A, B, Q and T were *off*: two held-back packets in a row had looked like links that had gone slow. With one packet in four held back each way, that happens often.

- **S:** each recent slow spell that ended makes the next need one more slow round trip, up to six.

| seeds 2001 to 2320 and 3001 to 4280; 14,600 episodes | over 1 s | worst, ms | other sites moved | busiest, frames/s |
| --- | --- | --- | --- | --- |
| neither (`1d95ec0`) | 13 | 1,229 | 1,017 | 243 |
| R (`e7e32f8`) | 6 | 1,117 | 1,588 | 249 |
| S | 8 | 1,093 | 534 | 245 |
| **both** (`cdbe16e`) | 3 | 1,042 | 1,403 | 251 |

The first 320 seeds alone gave 0, 2, 4 and 0 for these rows, so the counts are rough. We kept both, since only R helps a real start. It costs false takeovers, which cost time and no more.
Those were already four times as common in the first row as in the table above, and we have not found which change did that.

`benches/held-back` has since been deleted. It is at commit `88b231a`.
