# Lanes, clusters and hubs

## The problem

A scope is everything that is connected, so one grid-wide total puts every setpoint in one tree. At 88b231a, adding a cap that never
binds (`two-teams.rules`) took the p99 from 56 to 294 ms, and cutting off the root's area cost 191,000 inverter-seconds of fail-safe.

*Lanes* let a part answer from its newest local readings, joined with the choice that its parent last answered for the rest. That helps
only if the tree has the right shape: a feeder's sites need a common parent, and what is above the areas must not live in one of them.

## What was built

- **Clusters** (`compiler/src/clusters.rs`). Cells are joined with what they read, except where that would span two areas. What is left
  is, for these programs, the feeders. No code knows that.
- **Bundles** (`tree.rs`). An area's clusters are packed into branches of up to 64 sites, and none is split. A pole may have a part in two.
- **Hubs.** A node above several areas is a site with no devices, hosted in three areas. Giving an ordinary site more hosts was the other
  way. It was not built, because a program would then move standbys, and that site's gateways would call controllers in other areas.

All figures are single simulated runs with seed 1, on a machine so loaded that no CPU figure was worth keeping. To repeat them:

    benches/run --sim --no-traces --seed 1 --seconds 24 one-team two-teams backstop harsh-poles-two-teams harsh-poles-backstop
    python3 benches/suite/measure.py cut benches/suite/two-teams.rules --area s16      # or `loop`

## A branch for each feeder, or for each area

The design asked for a subtree for each feeder. Both were tried on `two-teams`, with 200 controllers. The first is the same code with
`has_room` in `tree.rs` refusing every second cluster, and was not committed.

| | p50; p99, ms | frames a second at the median controller | the same with harsh poles | harsh, fail-safe, inverter-seconds |
| --- | --- | --- | --- | --- |
| a branch for each feeder | 0; 56 | 14.2 | 72 | 232 |
| a branch for each area | 47; 56 and 76 in two builds | 9.1 | 34 | 162 |

Most feeders have all their inverters at one pole, which then heads the feeder and answers with no hop. That is the better median. But
that pole also relays the cap, which adds a harsh hop and doubles the frames, and 520 branches need another level above them. The p99 is
what is promised, and is two hops either way, so we kept the areas. The price is the median, and that an area's feeders share one parent.

## The shape was not enough

With the right tree, the p99 was still 146 ms against 52. We guessed that the area's part rested too long between passes. With no
rest it was 149. With no budget on news it was 53, at six times the traffic. So real news was finding its budget spent:

- An inverter's limit reaching its rating is news in the root's lane, and it comes just before an episode can start. It emptied the
  budget on the pole's edge up. **News for a higher part now has its own budget.** That was the cure: 146 became 56.
- A child that had given no bands counted as busy. Bands are dropped whenever a frame changes shape, so some pole always had none, and
  the total was busy everywhere. One dead pole would have done that for good. **A child with no bands now asks for nothing.** Alone,
  this took the frames from 11.0 to 8.9 a second, and left the p99.

With an area cut off, 776 inverters on one pole of another area lapsed for a moment. The answer that gives an area up comes with leases
nearly over, and that pole was resting. Such an answer now counts as news, which ended those lapses.

## A narrower root

`vpp.rules` sends a row for each price. On 1,000 controllers:

| root's children | hops | busiest board, kB/s | promises |
| --- | --- | --- | --- |
| each area | 4 | 243 | kept |
| four hubs, over the areas (e0a044d) | 6 | 107 | **promise 1 broken**: brief lapses of 93 and 75 inverters, in two runs |
| hubs that each take 64 poles | 4 | 175 | kept |

Only the second meets the budget of 120, but a promise matters more, so we kept the third. We did not find why six hops lapse. That
needs finding, since a grid of more than 64 areas with clusters has six hops too.

## Where it stands, on 1,000 controllers

For 88b231a, the first row was measured again on the same scenario files. The others are as published for that commit. The rows
about an area that is cut off are from the last build, and the rest are from before the earlier renewal that is described below.

| | 88b231a | now | target |
| --- | --- | --- | --- |
| p99 of `two-teams`; `one-team`, ms | 295; 56 | 55; 54 | within 1.25 times |
| the root's area cut off, inverter-seconds of fail-safe in all: `two-teams` | 191,000 | 26 | |
| the same: `islanding`; `switched-zones` | as many; 75,000 | 201; 12 | |
| inverters outside that area that failed safe: the three in turn | nearly all | 0; **158**; 0 | none |
| harsh poles, time in fail-safe: `two-teams`; `backstop` | 15% | 0.17%; 0.05%, promise 1 kept | 0.5% |
| `backstop`, most frames a second | | 221 | 400 |
| busiest board, kB/s, with `explain`'s figure: `two-teams` | 58 | **102 (48)** | 120; within 1.5 times |
| `islanding`; `switched-zones`; `backstop` | 62; 87 | 60 (48); 94 (68); **64 (36)** | |
| `vpp` | 535 (51) | **175 (1,819)** | |

The misses:

- **When the root's first host goes with its area,** the standby must try every host of that area in vain before it answers. At first that
  lapsed 97 inverters elsewhere under `two-teams` and 13,497 under `islanding`, for at most 40 ms on average. A part with parts below
  it now asks its parent 200 ms sooner. The 158 that are left are not explained. Only some areas were tried: the root's, `s8` under
  `two-teams`, and on 200 controllers the root's and the largest. The others now harm nothing outside.
- On 200 controllers, harsh `backstop` was in fail-safe for 0.7% of the time, nearly all in two bursts.
- `explain` counts five frames a second on an edge. News is sent twice and renewals come on top, so a run can have twice the bytes.
- `prices.rules` still finishes `push` at the root and sends it back. It would have to be computed twice, which the placer cannot do.
- An orphan takes all that came from above as marked, not as computed from no readings. So inside an area that is cut off from every
  host of the root, whatever reads the total fails safe.

## Bands, tested

`tests/plans/bands.rs` moves each reading to the ends of its bands, through whole trees. It found that bands ignored declared ranges, the
domain of a square root and faults, and that a product's band was open on one side and a little too wide on the other. After those were
mended they hold on all of `cases/`, but for firm bands where two measured values must be equal. In random programs fewer than one move in a
hundred within a calm band still matters. That costs a wait for the next renewal, and never a wrong setpoint.

[A later entry](suite-on-real-processes.md) has newer figures, and says which of these limits were lifted.
