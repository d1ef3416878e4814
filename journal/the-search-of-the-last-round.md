# The search of the last round

The issues asked for 20,000 new seeds with no wrong value, order, duplicate, stale setpoint or lost save, and for 10,000 with several programs. **Neither number was reached, and the seeds that were played found real faults.**

About 6,000 were played, on `b5bc20b6`.

## Faults of the product

| seed | what it showed | cause | cure |
| --- | --- | --- | --- |
| 110770216 | An output fell back to 3, where the reference's fail-safe is 0.75. | A rule such as `limit(I, 0) if …, not permitted(I)` bounds the fail-safe. A gateway ignored its circuit for that unless the duty read a schedule or a state, and this device could have no row. | It looks for the circuit in every duty. |
| 201770115, 201770205 | A stop did not hold a dropped output. | The keepers had one entry for each name. A later program used the name at another table and dropped it too, which took the first out of the plan. | The second has an entry of its own. The stored format is the same. |
| 305770084 | Under `lease 10 s`, limits fell by half for want of living gateways' `optional` readings. | The root's first host was cut off. Each of its answers tightened the output, which is allowed, and so put the standbys' whole answers out of order. | Under a long lease, an answer is not taken if it lacks a site that another host has reached within half a second. |
| 300770175 | A shared output was tightened 20 ms after its claim. | The merge went by whether the plan had been early in the last turn. | It looks again first. |

A tester (a model) who wrote none of the code found one more on real processes. When one program's loosening and another's later plan reached a gateway together, the first did not wait, since the second looked later. But that plan had an earlier change in it too, whose own plan never came.
A claimant now remembers the last assignment under which it was current, and any save after that may have changed it. A plan that is known to be later still holds nothing up.

## False alarms

In each the device was right.

| seed | the mistake | correction |
| --- | --- | --- |
| 305200017 | A start with no permit wrote the `take` of three fail-safes, which was read as `main`'s alone. | `main` is judged by its own traced fail-safe, and the write must be the `take` of all. No such write had been checked under several programs. |
| 300770055 | An override was taken not to cover a program that had just been removed. | Each program is judged under the overrides of the whole record. |
| 305770060 | `main` left, came back and had yet to claim. Its earlier write was taken to keep the output in service. | It counts as its fail-safe. |
| 305770023 | A gateway lost a device and got it back, and a program that had yet to claim again was forgotten. | It counts as its fail-safe, if it next claims under the same plans. |
| 300000000, after a redraw | A value may lack a gateway that lost a burst of packets. The judge took out every device that the gateway ever had, of which one came 44 s later. | It takes out those of that lull. |
| 306770091, 301770155 | The rules gave the greatest of all numbers under `take max`, and the trace called that an abstention. | The gateway's trace looks at the output's own `take`. |
| 306770011, 309770189 | A program left and came back within one turn, and the end of its claim was not traced. | It is. |

The search printed only a seed's first violation, so lateness could hide a wrong value. It now names every check that broke.

## Left as they are

- 201770000, 201770110, 200770202: a device was removed while its gateway lost its disk, and kept its setpoint to the end of its lease. That cannot be cured, and now has a test.
- 301770108: on harsh links with slow meters and a controller cut off, two of a site's hosts had no answer from above in time. Their gateway then did without living gateways' `optional` readings, as it is meant to on the word of two hosts.
- 209770096: a `wired` gateway with an old disk had its rows 5.7 s after its start.
- 209770027, 200770271: under a long lease, a deploy took 9 and 11 s to reach an output after many controllers had restarted. 209770246 kept a fail-safe of an older revision after its gateway had lost its disk. These were not traced further.
