# Why a cap that is put was late

**The problem.** A cap that is put was to be in force within 2 s, and [took 2.1 to 2.6 s](programs-apart.md#a-cap-on-the-whole-grid) at 99% of the inverters. The guess was that [the areas begin in turn](areas-begin-in-turn.md).

**That guess was wrong.** This is one simulated run of `cap-apart-put` on `b5bc20b6`, with 100 controllers and seed 7. Times are in seconds from the put.

| | 90% of gateways had their assignments | half of the limits were halved | 90% were |
| --- | --- | --- | --- |
| A cap is lowered to 0. | 0.65 | 0.61 | 1.78 |
| A cap of 0 is put where there was none. | 0.65 | 4.08 | 4.28 |

The turns do not show, since a scope that spans areas begins together. With no cap, each inverter is a scope of its own, whose plan lacks no gateway. The new plan's tree lacks whichever gateways are dark.
An output stays with a plan that covers more gateways until the deadline, and a value that may be for want of a gateway waits as long. In the gateway that was traced, a whole answer had come 1.1 s after the put.

**The cure.** Neither wait applies if the old plan abstains, and the new one gives a value that lacks no living gateway. Its test is `a_cap_that_is_put_is_in_force_within_two_seconds_though_a_gateway_is_dark`.
In the village with one gateway dark, the cap took 3.8 s with only the first wait removed, and under 2 s with both. The tests of several programs and twenty of their seeds passed with it.

It has not been measured on 100 controllers or more, so the target is not shown to be met there.
