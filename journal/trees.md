# Trees and standbys

No board may get more than 400 frames a second. At 5 a channel, with room for heartbeats and resends, that is 64 children, over
*all* the scopes that it heads. Each level costs two hops and, for changes of value, a tick. So a tree is flat up to 65 sites, and
grouped by substation area beyond.

The head of a tree or branch is, of those with room: a substation controller among its sites; else, for eight sites or more, one
of the area that has nothing in the scope; else the site with most devices. ([Later](small-feeders.md), up to five sites went to the one with most devices.) Load decides only when the favourite is full. Always
taking the least loaded would let one fact move the roots of other feeders.

The figures are predictions by `poletop explain PROGRAM --grid DIR`, not measurements. The grids are from
`poletop generate lakeshore --seed 1`, with a cap for `backstop.rules`.

| program, controllers | most hops | most frames in a second | at |
| --- | --- | --- | --- |
| curtail, 1,000 | 2 | 310 | a substation |
| curtail, 2,400, one feeder of 8,000 | 4 | 340 | a substation |
| backstop, 1,000, first version | 4 | 325 | **a pole** |
| backstop, 1,000 | 4 | 260 | a substation |
| backstop, 2,400 | 4 | 330 | a pole and a substation |
| backstop, 24,000, first version | 6 | 335 | a pole |

**What was wrong at first.** Areas were packed into full branches of 65 sites, and only the root could borrow a substation controller.
Substations seldom have inverters, so poles headed the branches of `backstop.rules`: 30 kB/s, which is 93% of a harsh link, and
`explain` said that the grid would fail safe (1,706 ms). Now each area is a branch if there are few enough, and any branch can borrow.
On 1,000 controllers that gives 1,528 ms: late on harsh links, but computed.

**Still true.** Where an area has more full branches than substation controllers, a pole heads one. At 24,000 controllers
`backstop.rules` needs six hops and 1,020 ms at worst, and the compiler warns of it.

## Standbys

They depend on the grid alone, so no program or fact moves one. [rehoming.md](rehoming.md) says how they are chosen.
Adding a controller to an area deals its pairs again, which changes that area's slices but no standby elsewhere.

## A branch that was one site too large

One benchmark grid (seed 992) gave `backstop.rules` eight hops, with a pole at 428 frames a second. We had put that down to the grid. It was a bug, and it broke a promise: eight hops leave a lease so little slack that
ordinary loss lapses it. That run had 118 violations and kept no record. Of three more on the same code, one had 35, all of `convergence`, from a lapse of 0.1 s in a lull.

A branch could hold 65 sites: a head and 64 children. But a branch that borrows a relay has all 65 as children, so they went into one branch again, which borrowed the next relay, until the area had none left and a pole headed it.
A branch now holds 64. On seeds 900 to 1099 with a cap, `explain` gave 8 or 10 hops and a pole as the busiest on 13 grids. It now gives four hops and a substation controller on all 200, at 361 frames a second at most.
The price is that a scope of 4,098 to 4,161 sites is one level deeper.
