# Flat trees

**The problem.** Each pole aggregated its own buses, so a reaction over a feeder took four hops: 106 ms at p99, against 59 for a central controller. On harsh links four hops used most of a lease.
An experiment that rewrote the grid, to give each feeder one controller, had shown 58 ms. But a gateway that is wired behind its pole loses by that, and the grid could not say which kind it had.

**The outcome.** The column `gateway_link` says how a gateway is attached. `seats/` gives all of a feeder's gateways one site if they have links of their own, and `ranks.rs` orders that site's hosts by what each board can bear.
[costs.md](../docs/costs.md) has the rules. It is the default only together with [twins](twins-model.md).

## What it gains by itself

These are simulated, one run each, on 200 controllers with seed 8801, for 16 s and with no traces. *Deep* declares the gateways `local`, which gives the earlier trees. A p99 is of 50 to 320 episodes, so it is among the worst three.
The twins' figures include gateways' own rules, and were taken while that edge was still changing. Those marked * are of a build ten minutes older, whose gateways sent a third more.

| p99, ms; a gateway, B/s; the busiest board, kB/s | standbys, deep | standbys, flat | twins, deep | twins, flat |
| --- | --- | --- | --- | --- |
| `field` | 106; 1,194; 205 | 58; 1,140; 204 | 60; 826; 202 | **56; 777; 119** |
| `cellular` | 216; 1,933; 279 | 153; 1,541; 295 | 149; 842; 240 | **141; 714; 171** |
| `harsh-field` | 1,784; 5,670; 805 | 846; 2,858; 572 | 538; 2,986; 699* | **423; 2,698; 568** |
| its time in fail-safe | 6.0% | **0.11%** | 10.6%* | 0.41% |
| `field-first-hosts`: the worst in which a host failed, and of how many | 318, of 31 | 185, of 13 | 68, of 26 | **56**, of 14 |

Thirteen hits are too few to show the tail of over a second that flat trees have while standbys sleep. The earlier experiment found it in about 150.

With twins and flat trees, Lakeshore on 1,000 controllers (seed 8802) had a p99 of 55 ms and a worst of 59, in 1,040 episodes, and its busiest board carried 125 kB/s.
With 120 inverters for each of 250 controllers, those were 55 ms and 116 kB/s. For 120,000 inverters only the compiler's prediction was checked.

**Harsh links miss their target of 0.1% in fail-safe.** Four builds of twins, within 90 minutes, gave 0.001% (on 120 controllers), 0.16%, 0.57% and 0.41%. The third broke promise 1 at 86 inverters.
The first sent 4.6 kB/s for each gateway, and the last 2.7, so fewer copies are the likely cause. That was not confirmed.

## Wired gateways

| `wired`: the median pole's link, B/s | standbys | twins |
| --- | --- | --- |
| planned as if they had their own links | 3,351 | 6,529* |
| at their pole, with four hosts | 1,333 | 7,365* |
| at their pole, with no twins | | **875** |

The first plan was four hosts for every part. But mirrors were then seven eighths of what a pole sent, to twins that can reach no wired gateway while the pole is down. So such a pole has none.
It must then not be above another pole's setpoints, or its death would take those too. A substation controller is the root instead, and the p99 stays at 51 ms.
The price is that one host alone cannot vouch for a gateway's devices when that starts with an empty disk and no leader, and that restarting the pole's daemon sends its devices to fail-safe.
`local` is for those who want the twins. On a narrow link it gets as many as fit.

## The choices

**Who chooses, and from what.** A gateway has one assignment, so it needs one site for all its scopes. Choosing from the program's scopes would fit any program. But a deploy or a fact could then move gateways, and a scope's plan would depend on
every scope that shares a gateway with it. So seats come from the grid alone, by feeder. Nothing changed at run time: a gateway's contacts already include its area's depots, which keep every slice.
The cost is that budgets suppose an ordinary program. None of thirteen programs of the suite and the examples was refused on flat Lakeshore.

**Which site.** The experiment took the pole with most buses. Lakeshore's stretches are nearly equal, so one more bus would often have moved a whole feeder. The pole of the gateway with the least hash moves
a feeder of n gateways once in n times. A hash of the feeder over all the area's poles would never move it. But most feeders have one pole, and if `standard` is a wrong guess for those, their own pole does no harm. Only the least hash was built.

**Load is balanced by ordering hosts, and not by moving gateways.** An area has two or three substation controllers, and so as many such sites, each with one list of hosts. On harsh links all ten of its feeders belong there, and
two poles would have been twins for them all. Instead a site keeps its pole's name and its four hosts, and only their order changes. That is in the slice's label, so it makes no new plan.
The pole must stay among them, since a controller reads what else to keep from its own slice.

**The default.** The documents had always asked that a gateway reach every controller of its area, and had costed it as a standard link away. So it is `standard`, unless the controller's link is declared poor.
A scenario whose gateways have links with no delay is planned as `local`. Flat, it would have reacted in no time, and mesh radio would have passed.

**A state's cap.** A million inverters are on 13,700 feeders in 1,300 areas. A node for each area gives four levels. With 128 children to a node, and hubs over runs of areas, there are three.
`check` accepts that on cellular links, in 2.6 GB, with 920 ms at worst. It warns that 60 boards could pass 200 kB/s, up to 292. Hubs' twins are not chosen by load.
In simulation, a step in one reading reached 99% of 38,000 setpoints in 803 ms, and the last in 872. With 76,000 those were 822 and **1,219, which misses 1 s.** Six hops need only 250 ms, so most of that is waiting. Where was not found.
Deep trees with standbys took 734 and 1,103 ms for 38,000.

## Wrong guesses

- **That a feeder cut in two would pay two more hops.** Its halves share the substation's controllers as twins, and news goes to every host, so one board usually has both parts. Its reactions were 54 to 79 ms, and once 121.
  For the same reason twins alone take deep trees from 106 ms to 60. What flat trees add is fewer bytes at the substation, and leases that last on harsh links.
- **That a twin costs a gateway 83 B/s,** as the model had it. It was nearer 200 before gateways ran their own rules, and is about 130 now. So a board holds about 120 gateways, and not 200.
- **That planning to 175 kB/s left enough room.** The branch above an area's feeders then took a board to 204 under `two-teams`. It is 160.
- **That a fourth host for a substation's site was harmless.** With standbys it changed the outcome of four marginal tests, so it waited for twins. There it showed a short count: with both substation controllers dead and
  two poles left, `a_gateway_that_has_skipped_a_plan_does_not_count_as_dead_in_it` failed 7 draws of 40, and none with one pole left. A later build of twins passed all 40.

## What `explain` says

It now counts each board over all that it hosts, with mirrors. Its busiest board was 1.0 to 1.45 times the simulated one in eleven runs, and 1.51 times on `wired`. It supposes that every reading keeps changing, so it errs high:
for the median pole by up to 2 times, and 4.7 on harsh links. There its total is right by luck, with too many mirrors and too few copies.

A link must carry twice its busy traffic, and no longer eight times, since tokens now bound what silence can add. The strict ceiling, with every token of every neighbour spent, is over three times the busy traffic.
Refusing by that would refuse most poles of 256 kbit/s that ran before, so it is a warning.

**Mirrors make long frames dear.** Between controllers it predicts 870 kB/s for `vpp`, 450 for `waterfill` and 420 for `prices`, against a target of 120. Deep trees are no better. None of those was simulated.
