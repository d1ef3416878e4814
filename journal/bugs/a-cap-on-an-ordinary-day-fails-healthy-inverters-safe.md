# Under a cap on the whole grid, weak and dark gateways fail healthy inverters safe

A tester (a model) who wrote none of the code found it: rows F4 and J6 of the list of a79917ef. It is [only partly cured](#still-open).

**How it showed.** On cellular links, with a tenth of the gateways weak and 0.3% dark, a fact armed a grid-wide cap. An eighth of the inverters were then in fail-safe, and no check failed.

**Cause.** Of 1,471 lapses in one simulated run, 1,306 came while the gateway had a fresh answer that it [could not prove to have no older reading](../no-older-cut.md).
Some gateway is always being given up, so dates and stamps lag by a second, and only routes can give that proof in time. Twins remembered too few of those.
And they shared none once the way to the farthest gateway took 400 ms, which one weak gateway under a tree of three levels is enough for.

**Fix.** Twins share their courses unless their own links are slow too. Each figure is the gateway-seconds of fail-safe in one draw.

| simulated controllers | before | with more routes remembered | and courses shared |
| --- | --- | --- | --- |
| 60, with spells four times as often | 190 s | 0.7 s | 1.8 s |
| 140, in three levels | | 220, 368 and 23 s | 0.8, 2.0 and 1.6 s |

Having a node keep to one twin's frames for 350 or 600 ms, unless another's are proved to be later, gained nothing in six variants. That was before more routes were remembered.

**Test.** `inverters_that_could_be_served_are_in_failsafe_for_under_a_thousandth_of_the_time`.

**Cost.** In that scenario a gateway has 17 to 29% more bytes.

## Still open

With spells five times as often, as on a grid of 700 controllers, 140 were still in fail-safe for 1.0 to 1.8% of the time. Leases then never have over 0.7 s left, so one break in the root's route ends hundreds.
The row's own 1,000 controllers were not played. `known_issue_no_inverter_that_could_be_served_fails_safe_on_an_ordinary_day` shows what is left on a small grid.
