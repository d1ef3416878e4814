# The busiest board, and half of Central's bytes

## The problem

The head of the 56-pole feeder had 78 kB/s, where a fiftieth of Central's is 54, and over 400 frames a second in several scenarios. All boards
together had 55% of Central's bytes. We had written that "nothing cheap is left". Sorting every packet by what it held showed otherwise:

| share of bytes in `healthy` | all boards | the busiest |
| --- | --- | --- |
| frames in their turn, and their answers | 60% | 74% |
| heartbeats alone | 17% | 2% |
| steps and urgent frames, with second copies | 11% | 12% |
| polls for slices, and their replies, alone | 7% | 9% |

Frames in their turn were by themselves at the goal, so trimming the rest could not reach it.

## Options

Simulated, 1,000 controllers, seed 7, 16 s, one run each. Each row includes those above it.

| | busiest, frames/s | busiest, kB/s | in all, MB |
| --- | --- | --- | --- |
| before (`b838533`) | 342 | 77.6 | 42.1 |
| an easy pace; polls by digest; fewer second copies (`293e246`) | 252 | 56.2 | 40.5 |
| steps expected after news; polls ride with frames; 3-byte connection ids; keep-alives each 20 s (`6f6eca7`) | 224 | 49.4 | 36.1 |

- **An easy pace** (`pace.rs`). A parent with over 36 children asks them to tick every 280 ms. That takes 160 ms from a lease, so a child agrees
  only while its answers arrive under 750 ms old. On slow links, in a deep tree, or from the moment that a sibling is missing, it is back at 200.
  News does not wait for ticks, so the reaction is the same. It also covers a deploy, when each child counts twice: 417 frames a second became 308.
- **Polls by digest.** A routine poll is 14 bytes and draws no reply unless the slices differ. Its period, on which convergence rests, is the same.
- **Steps that we caused.** After a cut every inverter's power falls, and each fall was sent as a surprise. Now a step is not one for a second
  after rows have come or gone. Control quality did not move (1.38 and 1.37 times the ideal's on feeders of three sites).

**The 3-byte connection ids were a mistake, and are undone.** [arm.md](arm.md) had already rejected them: an attacker could collect every reset
token. That puts one byte, about 1.1%, back on each packet. We took it back from the heartbeat, whose commonest form is now three bytes and not five.

The variants here and in [small-feeders.md](small-feeders.md) that cite no commit were one-line edits, not kept, played with
`python3 benches/scenarios` and `poletop sim`. The shares of bytes came from a temporary print of each packet.

Rejected on paper: answering every second frame saves half as much as the easy pace for the same loss of lease, and nothing in fan-in. Two levels
for that feeder fail on harsh links ([pacing.md](pacing.md)). A session tag of two bytes would save 2%, but the tag guards against phantoms.

## Resends

Under heavy reordering the head still had 419 frames a second: a resend was followed by another after 40 ms, before its answer could come.
At 200 controllers, with three seeds on harsh links:

| between resends | reordering, frames/s | harsh, frames/s | harsh, inverter-seconds in fail-safe |
| --- | --- | --- | --- |
| 40 ms | 419 | 371 to 379 | 178, 213, 216 |
| 70 ms | 394 | 351 to 353 | 557, 884, 486 |

So it is 70 on quick links, and shorter on slow ones.

**A wrong guess.** We thought that the fail-safes on harsh links were leases that lapse while answers are lost. Sending *every* answer twice
cost a third more bytes at the head and left them as they were: 146, 176 and 83 inverter-seconds against 90, 159 and 239. They are more likely
a burst of loss on the way *up*, which ages the whole feeder. Only more frames into the head would help that.

That was so. On that feeder alone (`harsh`, 300 s, three seeds), by the gaps between resends:

| gaps, ms | inverter-seconds in fail-safe, of 240,000 | frames/s |
| --- | --- | --- |
| 40 | 734, 797, 693 | 333 |
| 40, with three times the budget | 680, 627, 766 | 333 |
| 40, overdue at one deviation in place of three | 878, 381, 398 | 385 |
| **six of 16, then 40** (kept) | 213, 296, 278 | 358 |
| twelve of 16, then 40: the budget runs out | 984, 254, 375 | 380 |
| twelve of 8, with twice the budget | 322, 151, 111 | 408 |

The code as kept, which differs only in when it reads the round trip, gave 501, 257 and 278. The links here lose a run of *packets*. Against a fade of fixed *length* a volley would gain nothing, and lose little.
