# Rehoming: the device is the witness

The comparisons here were later [repeated on three new seeds](trade-offs.md).

## The problem

A takeover must fit in what is left of a lease, about 1.3 s, and a reaction through a failure in 1 s. But heartbeats cross links that
lose 1 to 5% of packets: with a thousand sites, a timeout of two missed heartbeats would be a false alarm about every second. And a
standby that hears nothing cannot tell whether the holder is cut off or it is itself.

## What we built

A missed heartbeat only makes a standby *look*. It asks one of the site's devices, which says how long its holder has been quiet and
repeats one byte that the holder left there: whether it is in touch with its tree. The standby takes the site if the holder is quiet,
or is out of touch while the standby is not. That is a strict improvement, so two claimants cannot take turns; and a lost heartbeat
costs one local message, so the timeout can be tight. Sites with no such device (relays, stock inverters) fall back on pinging the holder.

We considered asking the tree's neighbours instead. It needs no help from devices, but deadlocks when a pole and its only parent die
together, and lets two standbys that are cut off together vouch for each other.

## How fast to detect

`1a99a7a` has each of these behind a switch. Simulated, 200 controllers, `faults-scattered` (seed 2; 96 failures, half of them silent),
about 104 fault-hit episodes, one run each with traces off. False alarms are takeovers on `harsh` links in 100 s with no failure.

| heartbeat; quiet; out of touch after | p50 / p99 / max, ms | median pole, B/s | false alarms |
| --- | --- | --- | --- |
| 800 ms; 350; 425 | 421 / 831 / 858 | 1,606 | |
| 400 ms; 350; 425 (`first-working`'s) | 293 / 569 / 574 | 1,768 | 13 |
| 200 ms; 350; 425 | 180 / 533 / 539 | 2,137 | |
| 200 ms; 280; 325 | 174 / 435 / 637 | 2,133 | 6 |
| 200 ms where it is free, else 400; 310; 345 (`2b12721`, kept) | 174 / 464 / 475 | 1,785 | 6 |

The count includes taking a site back. A pole's frame goes to its feeder's head at every tick, and the head is one of its standbys, so
that heartbeat costs five bytes and no packet. The tail is cuts: a holder needs a tick and some resends to know that it is out of touch.

## A second live copy of each head

With `TRIAL_TWIN_ROOT=1` each feeder's root is moved to a site with no devices in it, its first standby runs it too, and children send to
both and take either's answer. `faults-heads`, about 140 fault-hit episodes:

| | p50 / p99 / max, ms | busiest, frames/s | median pole, B/s | inverter-seconds in fail-safe |
| --- | --- | --- | --- | --- |
| a twin | 49 / 499 / 519 | 408 | 2,802 | 253 |
| a standby, detection as in `first-working` | 271 / 605 / 608 | 289 | 1,851 | 0 |
| a standby, as kept | 184 / 425 / 440 | 291 | 1,872 | 0 |

The twin makes the median invisible and leaves the p99, we think because the head has a voltage sensor of its own, and only one
controller can hold a device. It costs half as many bytes again. We did not find out why it had fail-safes. The standby stays.

## Who stands by: a wrong guess

At first poles stood by for each other in threes, far apart, and so did substation controllers, because threes need the fewest
heartbeats. Then the benchmark failed 30 *neighbouring* poles, which is every pole of a small area: 61 of 100 fault-hit episodes went
unanswered, with 17,000 inverter-seconds in fail-safe, while the substation sat there alive. Since `abcba77` a pole has a far pole and its
feeder's head, and a head has another substation controller and a pole.

## Bugs that others found

- The independent check moved buses twice in 3 s, and half the grid stayed in fail-safe for 28 s. A site that had lost a device to a
  later revision asked for it again, the gateway compares only epochs, and the two sites outbid each other.
  A ceded device is now never asked for again. The test for that later failed when the timing moved: two sites that *swap* buses each
  raised their epoch to get the new one, claimed the old one again with it, and went on so for 4 s. A device that is leaving now keeps
  the claim that it has, and gets no other.
- It also found a one-way cut taking 1.05 s. The holder kept hearing its parent's news, and took that for being heard. Only an answer to a
  new choice counts now.
- The fault search's finds are in [fault-search.md](fault-search.md).

## Splits that the third independent check found

It cut a random third of the controllers off, on a grid where a pole serves two feeders with different heads. A head went to the side that had
most of its neighbours, and a feeder that lay wholly on the other side failed safe. Sometimes two heads took each other's sites at once.
Of 40 of its cases (`substations:twigs` and `neighbours:twigs`), simulated, those in which:

| | an untouched feeder failed safe | a feeder that the fault touched missed 1 s |
| --- | --- | --- |
| before | 3 | 9 |
| a pole never displaces a live head that reaches anybody; a standby does not count its own site as a neighbour | 3 | 5 |
| and a head stays while one of its trees is whole | 1 | 11 |
| and so does a pole; but a head only if it reaches most keepers | 1 | 6 |
| **a head, if it reaches over a third of them** (kept) | 0 | 7 |

The third row was our first fix, and its flaw is common: a head that is cut off *with* one pole has a whole tree, and held every other
tree hostage. Asking the keepers tells which side is the grid. With none alive, a head goes with most of its neighbours, as before.

Six of the seven that remain are splits. In the four that we read, each side has a whole feeder and a third straddles them. Sites move whole, so one must
suffer, and the design says that it is not an untouched one. The seventh is a save 90 ms before all keepers died ([promises](../docs/promises.md)).
