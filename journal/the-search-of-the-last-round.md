# The search of the last round

The issues asked for 20,000 new seeds with no wrong value, order, duplicate, stale setpoint or lost save, and for 10,000 with several programs. **Neither number was reached, and the seeds that were played found real faults.**

Of 6,710 seeds, 125 failed. The first 6,030 were played on `b5bc20b6`, and the rest on builds with most of the cures below. Each range's seeds began 770,000 after its first million.
One more, 209770282, was still being judged after six minutes of a core, so it and the nine beside it are not counted. Each seed is under the worst kind that was printed for it.

| millions | seeds | a bystander | a relapse on harsh links | late | any other check |
| --- | --- | --- | --- | --- | --- |
| 0, 1, 2, 20, 30 | 1,590 | 0 | 0 | 1 | 0 |
| 40, 50 | 640 | 2 | 11 | 4 | 0 |
| 70: overrides | 320 | 1 | 4 | 5 | 0 |
| 90: commands | 320 | 0 | 4 | 0 | 0 |
| 110, 118: schedules | 640 | 1 | 10 | 6 | 1 |
| 130, 140: steady | 640 | 0 | 0 | 0 | 0 |
| 200, 201, 209: declared times | 960 | 5 | 4 | 2 | 9 |
| 300 to 309: several programs | 1,600 | 23 | 9 | 11 | 12 |

## Faults of the product

| seed | what it showed | cause | cure |
| --- | --- | --- | --- |
| 110770216 | An output fell back to 3, where the reference's fail-safe is 0.75. | A rule such as `limit(I, 0) if …, not permitted(I)` bounds the fail-safe. A gateway ignored its circuit for that unless the duty read a schedule or a state, and this device could have no row. | It looks for the circuit in every duty. |
| 201770115, 201770205 | A stop did not hold a dropped output. | The keepers had one entry for each name. A later program used the name at another table and dropped it too, which took the first out of the plan. | The second has an entry of its own. The stored format is the same. |
| 305770084 | Under `lease 10 s`, limits fell by half for want of living gateways' `optional` readings. | The root's first host was cut off. Each of its answers tightened the output, which is allowed, and so put the standbys' whole answers out of order. | Under a long lease, an answer is not taken if it lacks a site that another host has reached within half a second. |
| 300770175 | A shared output was tightened 20 ms after its claim. | The merge went by whether the plan had been early in the last turn. | It looks again first. |

**One fault came with a cure.** Seed 309770301 left inverters in fail-safe for 67 s, once [bundles waited for their slices](keepers-die-amid-saves.md). After every keeper had restarted, a follower's board held back its first bundle, and a board with none does no work for schedules.
All 558 fault tests had passed with that. A site's first bundle now never waits.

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

The search printed only a seed's first violation, so lateness could hide a wrong value. It now names every check that broke. Played again so, 108 of the failed seeds showed two such: 300770283 and 301770205, which are below.

## Left as they are

- 201770000, 201770110, 200770202: a device was removed while its gateway lost its disk, and kept its setpoint to the end of its lease. That cannot be cured, and now has a test.
- 301770108: on harsh links with slow meters and a controller cut off, two of a site's hosts had no answer from above in time. Their gateway then did without living gateways' `optional` readings, as it is meant to on the word of two hosts.
- 209770096: a `wired` gateway with an old disk had its rows 5.7 s after its start.
- 209770027, 200770271: under a long lease, a deploy took 9 and 11 s to reach an output after many controllers had restarted. 209770246 kept a fail-safe of an older revision after its gateway had lost its disk. These were not traced further.

These came in the last minutes. **None is fully traced or corrected, and none has a test.**

- 300770283: a gateway wrote `main`'s value and traced no claim, under a revision from which the other program seems to have been removed. The judge held it to a dead start's claims.
- 301770305: an override held a device that had just lost its last claim, as it should. The judge seems to take such a device for uncovered.
- 309770306: the judge seems to end `main`'s claim when its write from before the merging lapses for another program's sake, and so sees that claim twice.

## The two runs with reversals

### 309770301: the product is wrong, and it is not cured

Revision 7 moves `f1i20` from one gateway to another. The old one samples it at 96.627 s, and the new one at 96.626 s. A limit was claimed under revision 5 on the first sample, and then moved by 0.0005 kW under revision 7 on the second. Two more of the four reversals name that sample, and the last was not printed.

Only times can order two gateways' samples. So after a device has moved, `Route::doubts_rerouted` asks that the new cut's `oldest` be later than the old plan's last change.
But this input is `fresh 22 s`, and a held sample is dated as if it had just been taken. The guard passes on that date. Nothing in this needs several programs.
By reading, the sample can be older by as much as its meter's period, if the two gateways are given different samples. Only 1 ms has been seen.

The plain cure is to compare `Frame::measured`, which already travels, in place of `oldest`. It was built and tried:

| | as it is | with that cure |
| --- | --- | --- |
| reversals in this seed | 4 | 0 |
| digests that change, of the 15 of `scripts/digests BIN 1` and 16 seeds with declared times | | 0 |
| inverters that fail safe in the run below, of 23 | 0 | 22, the first for 7.4 s |

That run has this seed's grid, the usual lease, meters that report every 15 s under `fresh 40 s`, a rising sun and no fault. Each limit follows the feeder's total. One deploy moves one inverter and changes the rule. It was played once on each build.
`measured` is of the whole cut, so the new plan waits until *every* slow meter has reported again, and the lease ends first. By reading, any deploy that gives a gateway a new device could do that. [The manual](../docs/time.md) says that `fresh` slows no deploy. **So the cure was left out, though no digest showed its cost.**

A better one would send the true time of only those samples whose devices have just come. That changes the frames, and was not tried. It would still have to wait for the moved meter, or take the old gateway's sample along.
It has since been [cured](bugs/an-old-sample-acted-as-a-new-one.md).

### 301770205: the judge is wrong, and it is not corrected

Its three reversals show on `b5bc20b6`. On `0d0f750b` the seed has none, though it still fails to converge and has omissions, which were not traced.

In each, `second`'s claim went from 2.5 to 0, less than 0.2 s after a stop was sent. The 2.5 was an override's bound. The grants behind two of the three were printed, and the third is at the same gateway and instant as one of those.
**The rules' value never changed**: it was 4.745497 throughout at `f1i85`, and 2.861976 at `f1i62`. That equal value had been renewed, or resumed after a moment in fail-safe, on another host's cut with one older reading, which is allowed. The stop then bounded it to 0, as it must on any readings.

The judge takes a write that an override causes to be made on any unexpired grant of the rules' last value, and complains if all of those are older. Here the grant with the newer reading had expired, and only the renewals were left.
It should compare what the rules gave, and not what was written.

## The checks of faults at scale

On `3069a87a`, each of the four cases of `deaf_gateway.py` cost the other gateways' inverters no fail-safe, and broke no promise. That script does not look at the alarm.
**`cap_on_cellular.py` has no result.** Three runs on 300 controllers were begun, and were ended after 16 minutes with a fifth of a core each. None was begun with a blackout, or on 1,000.
