# Stand-ins: a split needs no agreement on sides

It follows [takeovers.md](takeovers.md). All figures are simulated.

## The problem

We had spent a round on rules for which side of a split a site should go to, and wrote that what was left was inherent. Then we ran 160 seeds of the third
independent check's split schedule, far more than it had run: **58 missed the 1 s deadline**, mostly with a feeder in fail-safe until the split healed.

    cd checks/independent/third && python3 play.py BINARY sim:substations:twigs:{1..160}

A site moves whole and serves many trees. Moving a head to one feeder's side takes it from another's, so no rule can win.

**The wrong guess was that a tree needs its sites to be *held* on one side.** It needs their readings. Any host can peek at those without a claim, and a parent
already takes a frame from any host, since each is a true cut.

## Options

| | seeds of 160 that miss the deadline |
| --- | --- |
| sites move to one side (`33df6ca`) | 58 |
| the same, but a head stays only where a majority of keepers is | 47 |
| stand-ins | 3 |
| **stand-ins, and a reserve for substation sites** | 2 |

In one of the two an area has just two controllers, and both are paused. The other takes 1,018 ms.

A node that misses a neighbour tells that site's hosts. One that misses the holder too runs that one part read-only, from peeks, for as long as it is
asked to. Each side then has a whole tree, and every holder writes to its own devices as before. Stand-ins do not count as being in touch, so sites still move as they did.
We kept that because a controller that is cut off alone could otherwise run its whole area by itself, where no new fact can reach it.

The reserve is the area's third substation controller. Being asked to stand in puts a reserve on watch, so it can also take the site. The one unanswered
episode of the [half-hour run](soak.md) was a substation site that had lost its three hosts while that third controller was alive.

## What went wrong on the way

The fault search found the first two within a minute each. The third check's 160 seeds saw neither.

1. **A stand-in root said that children were missing** (32 of 3,000 seeds, all on reordering links). They were reporting to the real root. One child that had
   briefly missed that root believed the stand-in, and wrote a fail-safe. Now only a holder may count a child as missing.
2. **A stand-in had no readings** (seed 3687). Its link to the gateway had last been pinged during a pause, so its bound on the gateway's clock was over a second loose, and every
   reading seemed too old. With optional inputs that gave a wrong value. Now each round of peeks begins with a ping.
3. **One lost packet started one.** A heartbeat rides with a frame, so the parent and the standby miss the holder together. In a scope of 75 sites that was once
   a second. The standby now pings first, and there were none in the same 17 s.
4. **Slow links started them all.** With 400 ms links the village sent 10,904 packets, where a test allows 9,975. A session takes 6 s to believe that its round trip has grown,
   so asking it gained little (10,695). Now two slow round trips in a row, to any peers, stop stand-ins, and the bytes are about a tenth over what they were without them.
5. **On reordering links the calls for stand-ins cost more than the stand-ins.** Only the benchmark showed it, after `4e70d92`. With one packet in five held back (`reordered-churn`, 200 controllers, seed 8) the busiest board
   went from 395 frames a second to 513, and the median's bytes rose by half. A channel whose frames are often late now waits 350 ms longer before it calls. That gives 445, and 7% more bytes.
   Pinging later, and not sending a frame with the call, gained nothing that we could measure; we kept both, as they do less.

A review then found, by reading, that a stand-in could trust the peeks of an earlier one with other inputs, and that `Missed` from a neighbour with a dead link drew pings at
every tick. Both are fixed. The rule that a head stays with a whole feeder now matters only where there are no stand-ins, and its test has such a case.

## Limits

A stand-in needs a host of that site on its side, a round trip under 170 ms, and a gateway with one connection for each site. So there are none on harsh links or for stock inverters.
A pole with a stolen key can switch them off at its peers, by replies that look slow. That costs time in a split, and nothing else.

## 400 seeds

We later ran seeds 1 to 400. Two more flaws showed, and both are fixed (`2d32471`).

- **A reserve's stand-in stopped every 800 ms.** A reserve begins its watch when the stand-in starts, so it had not yet missed the holder, and ignored the requests that should have kept it going.
- **A site counted an anchor that the same controller held as a sign of being in touch** (seed 123). After an area's reboot a pole held its head's site, was cut off, and kept both for 4 s.

Nine of the 400 still miss the deadline. In 120 and 170 every controller of an area is paused, and 364 looks the same. In the six others a site stays on its side for a
tree that is whole there, or for half of its anchors, and another of its trees has a site with no host on that side. Two tries did not help:

| | seeds that miss the deadline | seeds in which a failure reaches an untouched feeder |
| --- | --- | --- |
| **as it is** | 9 | 0 |
| no site stays for a whole tree | 6 | 6 |
| a flag in each frame, so that "whole" is known of the tree and not only of the neighbours | 9 | 0 |

We had guessed that those trees only looked whole. The flag changed nothing, so we take it that they were.
