# Lost energy has a cause

**The problem.** A customer who loses energy asks why, and the history could only give a period to the rule that won as it ended. In a trial by a tester (a model), that gave one team 0.54 kWh of about 0.67.

| option | why not |
| --- | --- |
| Share a period's loss by the time under each cause. | A stop of 15 s costs more than 45 s of a light cut. In the unit test that would give the stop 30 kW s, where it cost 75. |
| Share it by each cause's mean limit. | That needs what the sun offered during each, and a cloud can pass within a minute. |
| Have the gateway compute the loss. | It knows nothing of power, and the historian's rules for batteries and ranges would be written twice. |
| Read the latest sample at each turn of the gateway. | A sample from before a change of limit would count for the new cause until the next, and the work would grow with the turns. |

**The first choice.** When a `limit` got a new cause, the gateway labelled that device's sensors, and summed each sample once more under its label. The historian shared out its own `lost_kwh` by those sums.
On real processes, with 150 inverters and 2 s periods, it missed 2% with spells of 3 s. So the test's spells were made 5 to 9 s, and in four runs the worst cause was off by 1.0%. That was too few runs, and CI then failed.

## Why it failed

Twelve copies of the test ran side by side on four cores of a busy machine. Two of 24 runs failed, both at the bound for one cause. The errors had four sources.

| source | size |
| --- | --- |
| The gateway noticed a new cause at its *next* turn, and a sample comes before its turn. So a change counted late, by up to a whole sample. | Up to 0.2 s at each change: 4% of a spell of 5 s, at one gateway. |
| A period could lose no more than its own lowest limit withheld. So the climb after a cut counted only if no period began just before it. | 0.3 s of the step. |
| The same cap took off what an inverter lacks as it settles under a limit that has just begun to bind, or is ceasing to. | About 1.5% of `main`'s loss, by calculation. |
| A sample stands until the next, so the sun is seen 0.1 s late, and that much goes to the next cause. | 1.5% of `main`'s loss, once the others were gone. |

With 24 copies on those cores the plant ran 3 to 4 s late, and all 24 runs broke promises. Those say nothing of the history. No run lacked a period at the end.

**The tester's home** that made 0 kW of a possible 2, under a limit of 3, is the same mistake. A period's loss was judged by its lowest limit, or by none if the limit was unknown for a moment, and then went to whatever held at its end.
That was read in the code, and both ways have a test in the gateway's `losses.rs`. The trial with a real server was not played again.

## The choice

**Each kW that is missing is owed to the last limit that forbade it,** and the gateway works that out for each sample (`withheld.rs`). It is told of a limit as that is written, and a sample's time is divided there.
It keeps the cuts that the device has not yet climbed back from, for a minute at most. What is missing below them all is the device's own affair, unless it is made up within 5 s while a limit binds. That is settling, or a meter's noise. The sun is taken to move evenly between quick samples.
A period carries one number for each cause that withheld anything, so a calm minute has none. The rule by periods remains only for earlier releases' gateways, and for the loss that is `unknown`.

So the option that was refused at first was right. A cap is not linear, and cannot be applied to sums afterwards. Nothing is written twice, since the historian no longer shares anything out.

| error, least to most | `main` | `market` | fail-safe | override | runs that failed |
| --- | --- | --- | --- | --- | --- |
| Labels | -0.17 to 2.03% | -2.32 to 0.87% | -1.45 to 1.52% | -1.37 to 0.03% | 2 of 24 |
| Each sample by itself* | -1.67 to -1.49% | 0.31 to 0.42% | -0.13 to 0.03% | -0.12 to 0.10% | 0 of 12 |
| And an even sun* | -0.17 to 0.07% | -0.18 to -0.04% | -0.10 to 0.07% | -0.14 to 0.11% | 0 of 56 |
| And brief sags, which is today's code | -0.16 to -0.07% | -0.19 to -0.08% | -0.12 to 0.09% | -0.10 to 0.13% | 0 of 45 |
| Spells of 3 s, labels | -1.29 to 5.67% | -2.87 to 0.58% | -3.70 to 2.27% | -2.15 to 0.20% | 10 of 16 |
| Spells of 3 s, an even sun* | -0.21 to 0.23% | -0.35 to -0.16% | -0.16 to 0.26% | -0.20 to 0.09% | 0 of 16 |

Forty of those 45 ran ten at a time on four cores, beside eight busy loops at nice 19, at a load of about 200. The worst customer was off by 0.12%. `history_and_alarms_come_through_failures` passed 45 runs of 45, forty of them under such a load, with its loss within 0.15% of a bound of 1%. **Spells of 3 s pass,** though they were played only before sags were counted.

**The test's truth has changed.** It gave the climb after a stop to `market`, whose limit was too high to cause it. It now plays each inverter again from the plant's record of writes, beside one with no limit,
checks that against the plant's own total, and gives a climb to its cut. Each customer is still held to the plant's own figure. The rows with labels are against the old truth.

**A wrong guess cost half an hour.** The plant's `available_kw` was taken for the bare sun, but it lags as an inverter does. So a real loss was thought to be the inverter's own lag, and the rows with a star are against a truth that left it out.
They looked perfect, while each customer was 0.4% short. In `history_and_alarms_come_through_failures` the loss was 0.65% short of a bound of 1%, where it had been within 0.2%. The next step was nearly to change that test too.
Its new truth failed 36 runs of 40, which showed the mistake. Counting brief sags is the cure, and that test is as it was.

| also tried, or thought of | why not |
| --- | --- |
| Interpolate the output too. | Equipment that obeys at once would be short by a quarter of a sample at each cut. |
| Cap a period's sum for each cause at what its limit forbade. | That is the rows with a star. It leaves out settling, and small steps up. |
| Allow any rise in output a second of lag. | A hybrid that was never curtailed would have a loss. |
| End a climb at 1% of the step, and not of the power. | It gained 0.15% of that 0.65%. |

**Not done.** A device that stays low for reasons of its own, just after a cut, is charged to that cut for a minute. Loss by another output, such as `reactive`, is `unknown`. A program whose fail-safe did not win is not recorded.
