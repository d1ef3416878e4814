# Generating Lakeshore

**Half the feeders must go over 1.05 in full sun, and none in weak sun.** With fixed line lengths, size would decide that,
and only large feeders would ever go over. So each feeder draws its peak voltage (1.058 to 1.085, or 1.038 to 1.046), and
its lines are stretched to give it, by the linear estimate. The gap between the ranges is for what that estimate misses.
Small feeders are at 4.16 kV, since at 12.47 kV a few hundred kW would need some 15 ohms. The price: impedances are chosen
for their effect, not from real conductors.

The plant's tests check the result with the AC power flow. In full sun 230 to 290 of 520 feeders are over, and at sun 0.3
none. With `curtail.rules` run centrally on a grid of 57 feeders, all are clear at each second from 6 s after a step to
full sun, and every curtailed feeder sits above 1.045.

**A wrong guess about ratings.** The first `rating.csv` made each rating 80 to 90% of what would flow once those behind it
had cut, so that all should bind. In closed loop an inner line settled at 50.0 kW under a rating of 54.7. `thermal.rules`
spreads the outer cut over all inverters, the inner ones too, and stays wherever that leaves it. An inner rating binds
only if it lets through a smaller share of its solar than the one outside it. They now let through about 50%, 70% and
90% of their own stretch, and the test finds each within 2% of its rating.

**The feeder on a single board** has a pole of its own as its head. Under a substation's controller it would be on two
boards, or that board might be a keeper, and its cost would no longer be that of 800 inverters.

Four feeders have 800 inverters. The one spread over 50 to 60 poles is always `f1`.
