# W14: a held inverter was reported as unlimited, and leftover delays were kept

**How it showed.** An inverter that obeys its limit and always reads `WMaxLim_Ena` as 0 had a `limit_kw` of 5 while it was held at 2. A rule that steps
from `limit_kw` would start from full power each time. And `WinTms` and `RmpTms` were written back as they were found, so a window of a minute could stand beside a timer of a second.

**Cause.** "Off" was believed without evidence, and only the points that the driver needed were set.

**Options for the reading.**

| option | verdict |
| --- | --- |
| Report the value once the switch has been acknowledged | Wrong for an inverter that acknowledges the switch and stays off. The registers of the two are the same. |
| Report it while the power is under it | It tells the two apart only in full sun. Each step down would lose the reading until the inverter had ramped, so its program would flap. |
| Report nothing | Chosen. Such an inverter is still limited. A program that reads `limit_kw` fails safe there, steadily. |

The first idea was to doubt the switch only after writing it. That reports full power for the 2 s after each start of the gateway, with the last start's limit still in force.
So "off" is believed only once the switch has been seen on, or the inverter has produced more than the limit in its register before any write, or that limit is 100%.

Such an inverter had a second fault. Written point by point, its timer was never stopped for the fail-safe, since that waits for the switch to show.
It is now presumed on for 2 s after each write of the switch, which also cut its writes from one at each poll to one in 2 s, beside its timer's.

**The delays** are set to 0 whenever a poll finds them otherwise, for both controls, and the switch is then written again. An inverter that refuses that, or ignores it twice,
is controlled without. Model 704's `WRmp` is left: it is the site's ramp for rising power, and holds back no cut.

**Cost.** An inverter that is never written, and has an old limit in its register, has no `limit_kw` until it first produces more than that. Clearing takes a point-by-point inverter two more writes.

**Tests.** The last three of `hidden.rs`, and `a_control_whose_switch_never_shows_keeps_its_value_and_has_its_timer_stopped_for_its_failsafe`.
