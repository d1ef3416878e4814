# Nothing ends by one calendar

## The problem

Keepers' boards may have no time service. Wherever a date from one leader met another's calendar, a tag of 24 h could end at once: in a restore, and when
an override was found in the field. A deploy also took tonight's envelope for ended. Only a save of a schedule asked a second calendar, its operator's.

## Options

None was measured.

| Option | Why not |
| --- | --- |
| A date in each kind of change, as a schedule has | It would be signed, so a repeat would differ from its first try, and each new kind could forget it. |
| The median of the keepers' calendars | Spares from one store are wrong alike. |
| Start each lifetime again after a loss | A day's exemption would last two. |
| **One header on every change** | Chosen. A client that sends none is treated as before. |

The rule is that time begins at the later of the leader's and the operator's dates, and the present is the earlier. One wrong calendar then only makes something last longer, or a question be asked.

An override that is found in the field has no operator at hand. While a loss stands it has no end, until an unlimited key sends this leader a change, as the restore or
deploy that answers the loss does. I first had every leader wait so, and an `--at-least` that turned up under a later one never ended. Such a leader now goes by its own calendar,
so one that is far ahead can still end it early.

## A lift and a clock that stood still

A lift's age is by its operator's clock, and is taken off the keeper's. If that has stood still, the lift seems older than the override that it is for.

- **Learn the lost time from a follower's report,** and move the earlier notes back. But a stop that arrives between the waking and that report would be moved too, and an older lift would end it.
- **Compare the two operators' dates.** With two machines, a skew would do the same.
- **Compare them only if one machine made both,** as its boot's id shows. Chosen. Otherwise the lift is refused, which is safe.
