# The long search

The fault search had not been run at length since its judges were made stricter. The aim was 100,000 new seeds. It had only the idle time of a busy machine for 80 minutes, and **tried 19,500**.

Twenty ranges took turns, ten seeds at a time. They began at 0.5, 1.5, 6.5, 27.5, 37.5, 47.5, 57.5 to 57.7, 77.5 to 77.7, 79.5, 79.6, 117.5, 117.6, 118.5 and 137.5 to 137.7 million. Each seed is counted by its first failure.

| | `d05bacee` | `a615a98b` |
| --- | --- | --- |
| seeds | 16,570 | 2,930 |
| failed | 391 | 64 |
| `reversal` | 15 | 0 |
| `order` | 108 | 20 |
| `overrides` | 4 | 2 |
| `stale` | 9 | 1 |
| `omission` | 2 | 0 |
| `duplicate` | 1 | 0 |
| `in_force` | 4 | 0 |
| `schedules` | 1 | 1 |
| a refused deploy | 1 | 0 |
| late, with no harsh link | 11 | 2 |
| late, with some | 66 | 19 |
| a relapse | 169 | 19 |

No seed failed `phantom`, `mixed_revision` or `lost_save`. The second build has only some of the fixes below, and no new seeds were tried after it.

## On the last code

`3c171e06` had 8,090 more seeds, in 13 minutes on about half of the machine. Fourteen ranges took turns, from 0.8, 1.8, 6.8, 27.8, 37.8, 47.8, 57.8, 77.8, 77.9, 79.8, 117.8, 118.8, 137.8 and 140.8 million.
That makes 27,590 of the 100,000. **139 failed,** and there was no time to trace them. Some were played again on `9f92d875`, to tell old bugs from new.

| check | seeds | on `9f92d875` | what is known |
| --- | --- | --- | --- |
| a relapse | 74 | not played | Of the 580 seeds from 79,800,000, 11 relapsed. That is 19 in 1,000, where under 2 are wanted. |
| late | 43 | 37800371 fails, and 118800427 passes | Those two were 15 s and 10 s late. They were not sorted by their links. |
| a needless fail-safe | 2 | 57800249 fails | |
| `order` | 14 | 12 fail; 77900247 and 79800290 pass | Each is a fail-safe with no version after a numbered write, like [the old disk's](bugs/an-old-disks-failsafe-outlived-later-plans.md). |
| `stale` | 4 | 3 fail; 118800339 passes | Each is a fail-safe under a schedule. In 118800302 and 118800423 it is replaced in the same instant, as in 118500833. In 118800339 and 118800468 the printed writes do not show that. |
| `overrides` | 1 | fails | 79800493: a `tap` was beyond an override, just after the controllers had restarted. |
| `in_force` | 1 | fails | 79800085: a fail-safe was written under revision 25, though 29 had been in reach for 32 s. |

No seed failed `reversal`, `duplicate`, `omission`, `phantom`, `mixed_revision`, `lost_save` or `schedules` first. The rest of this entry is of the earlier builds.

## Wrong answers

| check | cause | seeds | outcome |
| --- | --- | --- | --- |
| `reversal` | [A sensor changed gateway.](bugs/a-moved-sensor-took-outputs-back.md) Two seeds were traced, and all now pass. | 15 | Fixed. |
| `stale` | [A fail-safe lagged its rows.](bugs/a-failsafe-lagged-its-rows-during-a-deploy.md) Two were traced, and all now pass. | 6 | Fixed. |
| `overrides` | [A restored output did not wait for its override.](bugs/a-restored-output-did-not-wait-for-its-override.md) | 79500659 | Fixed, for the order of events that showed. |
| `order`, `overrides` | A fail-safe with no version, as a gateway starts. In the few that were read it had an old disk. Nearly all have overrides. | 133 | Later fixes cured most. Of 134 that were played again, **30 still fail.** |
| `stale` | Every controller's clock stood still as gateways restarted on stalling links, and a lease was 1 ms too long, or 121 ms once shrunk. | 77700004 | Put down to [a limit](bugs/n-clock-that-stands-still.md), without a trace of its packets. |
| `omission` | On harsh links, readings were still left out just over 3 s after their gateways had returned. | 79600235 | **Not traced.** It passes since its timing moved. |

## Where the judge or the search was wrong

| check | what it took for a fault | seed | |
| --- | --- | --- | --- |
| `in_force` | An override at a dropped output overtook the deploy that restored it. | 79500164 | Corrected. |
| `duplicate` | A command ended on the gateway's own readings, under an older answer of its site. | 57600216 | Corrected. |
| `omission` | A pause of 144 ms took a slow meter's only sample. | 117500339 | Corrected. |
| `stale` | Greater values renewed a 0 under a stop that came after it. | 77500684 | Corrected. |
| | The search gave a new inverter the id of one that it later put back. | 77600191 | Corrected. |
| `stale` | Rows changed in the very instant of a write, which was then replaced in that instant. | 118500833 | **Open.** |
| `schedules` | Rows were late at a `wired` gateway whose pole was down. | 117500825 | Corrected. |

## Late convergence

Four of the 13 seeds with no harsh link were followed.

- In 118500566 [a pole never answered a gateway](bugs/a-pole-that-lost-time-never-answered.md). That is fixed.
- In 79600416 an old gateway's late fail-safe replaced the new one's value for good, which [the promises](../docs/known-issues.md#what-cannot-be-cured) state.
- In 117500433 a move needed two permits, and each took 3 s after a spell of jitter. That fits the 2.5 s between a strained gateway's check-ins, and was not fixed.
- In 118500355 permits came over 7 s after the keepers' links had healed. It passes on later builds, and its cause is not known.

The longest of the others that were read have over 80 controllers on harsh links, which is [the known case](bugs/c16-seeds-that-converge-late.md).

## Relapses

From 79,000,000 on, 30 seeds of 1,940 relapsed, which is 15 in 1,000 where under 2 are wanted. **Nothing was changed for them.** Of the first build's 169, all but one had a harsh link or a weak gateway,
and 94 had meters that measure once a second. The median lasted 60 ms, and nine in ten at most 220 ms. Each was a fail-safe, and none a wrong value.

## Older leads

The sweeps ran in simulation, half on flat trees and half on `local` ones.

| row | try | outcome |
| --- | --- | --- |
| K1 | Seeds 71300254 and 71301394. | Both pass since [its fix](bugs/withheld-hold-command-reported-as-the-old-one.md). |
| K4, K75, K76, K77, K86 | No new try. Each has an argument that no fix exists. | Open. A tester has since [widened K4](bugs/two-hold-commands-that-promises-disagree-on.md). |
| K9 | | [Fixed.](bugs/an-unrelated-reading-swallowed-a-command.md) |
| K14 | 240 draws of a restart just after another reading took over. | [15 lifted a cut, and now 4.](bugs/a-returning-gateway-took-a-timers-end-back.md) |
| K15 | By reading. To see that a new bus only eases a peak, a gateway would need each derivation of both atoms, and the sign of each aggregate. | Not built. The timer can only be late, as the language says. |
| K16 | By reading. Each frame of a new plan is made after its gateway has the assignment, from the readings and rows of that moment. One reading still causes one jump at most. | No wrong command was found to follow. |
| K105, K107, K108 | Not tried: they showed on real processes with saturated cores. | Open. |
| K106 | Seeds 30000012, 25002288 and 23000244. | They pass. The search's one long lease is above. |
| K112 | 240 draws of `for 2 s`, just after a pause of 12 s or as slow links became quick. | None was early. |
| K113 | 240 draws with three poles' clocks standing still. | None failed `reversal`. |
| K118 | Its three seeds. | 31201004 passes. 21204173 and 21206502 are still 12 and 15 s late. The second has 93 controllers on harsh links. |
| K119 | Its seven seeds. | Six pass. 4390603 fails `order`, as above. |
| K121 | 80 draws each of a dead gateway, of a host that is cut off, and of a dead gateway with a paused pole. | The last cost others about 0.1 s at most, in 21 of the 40 `local` draws. No other was seen to. By reading, a standby waits 1.1 s for a gateway whose host is silent too, lest it drop a living one. Open. |

## Planted bugs

Four were beyond the search. Seeds from 140,000,000 now have a story for each, and a node can be *deaf*. Each bug was switched on in one build, on the first 40 seeds, which all pass without it.

| bug | check | seeds that failed |
| --- | --- | --- |
| `gateway-heard-under-another-plan-is-dead` | a lifted cut | 10 |
| `lost-time-is-not-noticed` | `stale` | 4 |
| `serving-before-the-overrides-come` | `overrides` | 4 |
| `revision-forgotten-at-a-restart` | `order` | 6 |
