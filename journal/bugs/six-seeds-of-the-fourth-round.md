# Six seeds that the fourth round's first search left untraced

Three still failed when they were looked into, and the others had been redrawn.

| seed | how it showed | cause | cure |
| --- | --- | --- | --- |
| 79900022 | `order`: version 0 of revision 1 followed a version of revision 10. | An inverter left the grid model, and a stop came, while its gateway restarted with an old disk. That start owed only the end of a lease, and the device had long settled. But the settled value was outside the stop's bounds, so the driver wrote. | Once a device has left the assignment, an override still bounds the fail-safe, and is no reason to replace a settled value. `a_stop_has_no_settled_value_replaced_at_a_device_that_left…` |
| 118900059 | `stale`: a fail-safe stayed at 193 for 0.3 s after its row had turned to 518. | The output had left a plan for one that was early, and kept "the fail-safe of its last write". That was a number, which no longer followed the old plan's rows. | What it keeps is now its claim's fail-safe, which does follow them. This was reasoned from the record, and no run has shown the fix alone. |
| 90001005 | `convergence`: a `hold` output kept its command, where the reference had a missing timer. | The record's. Two programs gave one name to a timer of batteries and to one of inverters, which have the same ids. The battery's readings replaced the inverter's. | The record merges the two by time. |
| 79910012 | `order`, in a later search. | The first cure for [a restart under an early plan](../manifests.md#what-went-wrong) kept an old disk's fail-safe, and wrote it under that disk's revision as a stop came. | Such a write bears the newest revision, and spares a settled value. |
| 79930026 | `stale`, in a later search: an old disk wrote 0 under a stop, to an output that had since been declared `hold` and dropped. | The judge's. It knew only what later programs said of a stop. That start sees just what a sound disk's would. | It allows an old disk the `stop` value of the program that its write names. |
| 305952000 | `order`, under a lease of 10 s: an old disk's fail-safe ended a lease at a device that had moved. | At 2 s that lease has always ended before a start may write. | Such a device is left to its own timer, which has the right fail-safe. |
| 305962005, 305952005, 305952006, 302952000, 302952002 | `phantom`, `duplicate` and `overrides`, with several programs. | The judges'. They did not know that a stop can hold a device whose gateway has yet to hear that it has left, that a later start can end a write from before claims were merged, that an earlier start's write keeps no output in service, or that a device with no claim left is still overridden. | Each now does. |
| 79900010, 79900046 | A stop at an output other than `limit`. | They pass, and [the judge has since learned](../dropped-in-the-plan.md#tests-that-changed) that a stop holds such outputs. Nothing shows that this was their cause. | The search's stops now hold all random outputs, so this kind is tried far more. |
| 90000296 | `stale`: a lapse went to the declared fail-safe, within a millisecond of a timer's end and of the plan that dropped the output. | It passes. A dropped output's fail-safe is the declared one, so the device had the value that was due a millisecond later. | None. |

Three seeds of the later search show a needless fail-safe at a device that had just been added, and are not traced: 200950006,
201962002 and 300952004. The first and the last have since been redrawn. In 201962002 a new inverter waits for readings from after its gateway's permit, as a device that has moved must,
and the feeder's meters report every 3 s. So it has its fail-safe for 0.8 s first. A gateway cannot tell that no other has ever driven the device, and that is left as it is.

## A reserve that waited half a second

`a_reserve_serves_a_site_alone_with_no_failsafe` failed at draw 8. The reserve still held an answer from before it went idle, and
counted the time since as time in which it had asked in vain. So after its first frame it waited for a whole `RETRY`, and its
gateways' leases ran out. A part that has sent nothing for that long, and has no live answer, now counts from its first frame.
