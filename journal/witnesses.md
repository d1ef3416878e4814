# A timer ends on the readings that prove it

## The problem

A timer counted only as far as the oldest reading of its answer, and not at all on an answer that lacked a living gateway. Under `lease 60 s` a dead gateway is taken for alive for 40 s, so [a cut of `for 4 s` took 35 s](bugs/a-dead-gateway-holds-a-timers-cut-back-under-a-long-lease.md),
though no voltage of that gateway could have prevented it. Under any lease, [a neighbour that had just died](bugs/a-timer-waits-for-a-neighbour-that-has-just-died.md) made it a second late.

## The options

Only the last was built.

| option | why not |
| --- | --- |
| Take such a gateway for dead sooner | That is what [lifted a cut](bugs/a-timer-lets-a-short-outage-lift-a-cut-under-a-long-lease.md) in a short outage. |
| The compiler marks each atom that more readings could not make false | It cures the dark gateway, but not the one that has just died: that one's old reading may be what holds the atom. It also changes the plans. |
| A host sets an overdue frame aside, as under a long lease | Each lost packet would then hold up every other output of the scope. |
| A past in which each gateway is missing from its own last frame on | It adds a moment for each gateway, and hides the newest dips. |
| **Each pass works out until when each row is vouched for** | Chosen. |

## The rule

A row's *witness* is a share or a binding that gives it by itself. A flag has any, and a minimum has its winner, whose true value can then only be lower. That *lean* is followed through arithmetic, and a comparison that it could turn has no witness (`engine/src/witness.rs`).
Each part follows this back through the moments of its past, and sends, for each timed field, the last stretch of time that is vouched for. A timer counts to the end of that if it joins up with what it knows already. On an answer that lacks the living it counts only that stretch.

The start of the stretch matters. One bus is high, is cut off, and recovers unseen, and a little later another goes high. The past shows no dip, but the second bus vouches for no time before its own rise.

Sums, counts, cells of several rows and recursion have no witnesses. A sum of readings that cannot be negative could have one, but its value would have to be sent a second time, without the old terms.

## What was wrong at first

- A cell kept the witness that vouched the longest, even if that said only that some row exists. In a deep tree that hid the exact share beside it, and a dead neighbour still cost 0.9 s. Such witnesses are dropped.
- They were sent in every frame of a healthy scope. They are now worked out only where readings differ in age by over a tick, or a gateway is lacking.
- We took the slow meters' lateness for the same bug. It was [an error in dating the start](bugs/a-timer-waited-for-slow-meters.md).

## Figures

| a cut of `for 4 s`, on real processes | before | now |
| --- | --- | --- |
| a gateway has been dead for 8 s, under `lease 60 s` | 35 s | 4.3 s |
| one dies 0.1 s before the end | over 5 s | 4.2 s |

In simulation it is under 0.7 s late for five times of death, two leases, and flat and deep trees. `the_witnesses_of_random_programs_hold` changes the old readings of 1,000 programs, and finds each witnessed row still there.

## What is left

A gateway that is given up still counts as having stood by its last frame until then. So a timer can end on a bus that went high, was cut off and recovered, if another bus is high by then. That is as before.
