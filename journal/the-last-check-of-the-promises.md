# The last check of the promises

A tester (a model) who wrote none of the code listed [the promises](../testbed/checks/outside/promises.md) of release 0.6.0 from the brief and the documents, and checked them on real processes.
The list gained 32 rows. No check had yet run several programs, long leases, IEEE 2030.5, MQTT and SCADA on one grid, so [`together`](../testbed/checks/outside/README.md#several-programs-and-every-kind-of-client) was written for that.

All runs were of the release build of `b5bc20b6`, unless it says otherwise. They had six cores of a machine whose load was 80 to 280, with many runs side by side. Every seed was new.

## One wrong value

**A device could be held by neither of two programs.** A gateway was paused while one program was deployed, another was removed, and a fact of the first was saved. On waking it wrote what `main` alone allowed, for 0.3 s. No revision had allowed that.
The gateway waited for a program's first claim only if its newest plan was no later than the removal.

My first story, a deploy and a removal, did not show it. With the later fact it showed in 3 tries of 3: `a_programs_removal_overtakes_its_successors_first_claim`. It also showed when a fact loosened the other program, and once, in `chaos`, for a program that was not new.
Random faults had found it once in five minutes, so the episode `handovers` now aims at it. That found it in one of two runs. On a debug build with the fix, two more runs with 20 handovers were clean, one of them on the seed that had failed. I did not play the story on that build.

## Overload, on real processes

These are seconds from the end of the cause until no inverter is in fail-safe. The usual traffic was back within about a second of that. The aim is 5 s.

| cause | room | 15 controllers | 64 controllers |
| --- | --- | --- | --- |
| One core with eight busy loops, for 10 s | no limit | 0.0, 0.0, 0.0 | 1.5, 0.0 |
| 1.5 s more on each controller's link, for 6 s | no limit | 3.4, 3.4, 3.0 | |
| Controllers paused for 3 s | three times the traffic of moving readings | 3.0, 2.8 | 5.2, 3.3 |
| The slow links, for 3 s | the same | 3.2, 3.5 | |
| Controllers paused for 3 s | three times the calm traffic | **7.9** | **10.0, 8.8** |
| The slow links, for 3 s | the same | **9.9** | |

So it always ended by itself, but with little room it takes twice the aim, and longer than [in simulation](overload.md). That is now a known issue. The busy loops did fail inverters safe, but control was mostly back before they ended.
`rest traffic` wants the traffic back 2 s after a queue, which no document promises now. It took 3 s in two runs, and 3 to 4 s on `1dd232bf`. That check was left as it is.

## What was played

| check | schedule and seed | outcome |
| --- | --- | --- |
| `together` | `teams` 9021, `leases` 9202, `upgrade` 9022 and 9203, `chaos` 9042, handovers and chaos on harsh links 9041 | Clean |
| | `leases` 9012, handovers 9031 | The wrong value |
| | `chaos` 9032 | The wrong value, and a `kept` state that fell. One lull was 25 s late, while another check stalled the cores for up to 8.6 s at a time. |
| | calm spells, cuts and pauses 9051 | One `why` took over 10 s. Twenty others took 2.4 to 8.7 s. The check now gives it the command's usual 30 s. |
| | `teams` 9011 and 9201, and the first trials | Void, by faults of the new rig |
| `run` | `chaos` 9101, `absent` 9112 and `amnesia` 9107, with `--dispatch`; `upgraded` 9111 from `1dd232bf`, likewise; `keepers` 9104 and 9206; `timers` 9106; crashes and moves 9207 | Clean |
| | `chaos` 9205 | A false alarm, below |
| | `wild` 9103 | Void in the same stall. It broke only times, and gave the same false alarm. |
| | `upgraded` 9102, `absent` 9105 | Void. The first's program had a clause that 0.5.0 lacks, and the second needs more than 15 controllers. |
| `sep2/faults` | Four acts, with 400 clients | Clean |

In the three upgrades, facts, overrides, schedules, `kept` states, versions and the historian's energies all stayed. `status` listed exactly the controllers that were left, within 11 s, and the logs named an old pole and an old gateway.
The control in force was first in every list that a client read, also on the later build that lists them in the standard's order.

## The earlier reproductions

No fixed bug has come back. Of 257 reproductions, 219 passed as they were, and one shows `living_gateway_given_up_after_one_lost_call`, which is a known issue. The other 37 were void:

| how many | why | then |
| --- | --- | --- |
| 20 | A register map now needs `signs_of_life`. | Passed with `[]`. |
| 4 | A program now needs a `take`. Two also made 1,050 puts, which now wait. | Passed with `take min` and `--no-wait`. |
| 1 | A schedule's save after a loss needs `--yes`. | Passed with it. |
| 3 | Debian's Prometheus has another default file; one ran out of time on the busy machine; one passed, but a new warning hid its last line. | Passed. |
| 1 | Its program is now refused, which is its bug's cure. | |
| 7 | They need builds from before `1dd232bf`. | Not run |
| 1 | The six busy cores could not carry 4,000 inverters, even with no deploys. | Not run again |

## Smaller findings

- A `kept` jump is lost if its gateway's disk and the one host that has it are both lost before the keepers hear. The manual now says so, and the judge excuses just that.
- `check` says that a schedule which IEEE 2030.5 publishes ahead "has no effect on any setpoint". Its page does not say that a gateway's homes must all live at one controller.
- `why` calls a bus too slow for a slow meter that nothing reads just then, if the driver gives no `every_s`.
- An account keeps the note of a lift's `--id` for good, whatever the cluster. So a second run of the check had its lifts refused.

## False alarms

- While readings stand still, a feeder's oldest stamp is higher than the grid's, and no younger. A rollback between the two looked like a value that came back. [The judge was corrected.](test-changes-fourth-round.md#the-last-check-of-the-promises)
- My model forgot that an order can be tighter than a cut. The first measure of traffic took bursts of news for overload.

## Not tried

More than 64 controllers, or more than 15 under several programs. Real drivers, DNP3 and IEC 104 beside several programs. `bad-luck`, `control-room`, and the other 18 acts of `sep2/faults`.
`essential` was played once, and was ended after nine minutes, with seven of its eight runs done in 3 to 6.5 minutes. The eighth was held up by the refused lifts. It has not been played since that was mended.
`together --doctor` noticed 15 of its 16 forgeries, and all 16 once the last was rewritten.

## The repeat, on the final code

Another tester (a model) who wrote none of the code repeated the check on the release build of `d7ccb0a8`. It lacks two later changes to the nodes, `4cef239f` and `57f98ed2`, so **those were not checked here**.
All runs were side by side on eight cores that they shared with the whole test suite, at a load of about 240. **No wrong, stale, repeated or lost value was seen. One list of controls was in an order that the manual rules out.**

| check | outcome |
| --- | --- |
| `essential` 9301, in 8 minutes | `leases`, `chaos`, `keepers`, `disks` and `sep2` were clean. `teams`, `upgrade` and `overload` were late, and `upgrade` broke P118. So it exited with 1. |
| `together --schedule teams_arrive,handovers,handovers` | 9311 was clean. One of 9312's twelve handovers ended late. |
| `run --schedule keepers_die_amid_saves,gateways_restart --dispatch`, 4107 and 9313 | Clean |
| 103 earlier reproductions, chiefly of wrong values and lost data | 98 passed. The other five are below. |
| A cap that is put ten times, with no fault or with a gateway killed or paused | No total lacked a living gateway, and no device went back. It was in force in 2.2 s with one killed, and in 0.6 to 1.3 s with one paused. On `b5bc20b6` the kills took 3.4, 3.6 and 0.7 s. |
| `report --by cause` across an upgrade from `1dd232bf` | Two programs, a stop and the old release's `unknown` were each within 0.6% of what the inverter had counted. The 0.5 kWh that was lost while its gateway was down has no record. |
| Nine ways to restart an MQTT driver or its gateway around a retained reading | None brought a reading back. Five of them do on `b5bc20b6`. |

**The list, which is still open.** A home's leased control ended early, while a row of its schedule had begun. The row kept its own start, which was a second later than the superseded control's, so it was listed second.
That was 6 polls of 4,146, all in one second. The values and statuses were right, but a client that reads a page of one would miss the row until the old control's end.
From reading `timeline` in `controls.rs`, only a leased control is given the earliest start. No test shows it yet.

**The lateness.** Four lulls took 5.7 to 10.6 s, where 5.3 s is allowed. In each, the starved rig sent too few readings, so that outputs that were already right failed safe.
One overload of four ended in 6.1 s, where the aim is 5 s. The rig stalled then too, but I did not prove that to be the cause. None of these was played again on idle cores.

**The five reproductions.** `bridge_refusals_starve_neighbours` showed, with 6% of fail-safe. It then passed three times of three on this build, as it did on `b5bc20b6`.
Three were void because their own `rig.py` hides the checks' package of that name, and passed with the checks of `b5bc20b6`. One was void for want of `--yes`, as before, and was not played again.

**Two things that are allowed, but may surprise.** A gateway that was paused while a cap was put woke to write the older revision's full rating for 0.1 s, as on `b5bc20b6`.
And in a first run of the report, the old historian ran on for some seconds after the gateway's upgrade. It recorded that energy, but as `unknown`.

The last three rows were scripts on five controllers or fewer, which are not kept. The other 154 reproductions, `bad-luck`, `rest`, `control-room` and any grid of over 15 controllers in the outside check were not run.
