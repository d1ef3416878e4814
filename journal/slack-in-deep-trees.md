# Slack in deep trees

**The problem.** With [twins](twins.md), many tests of failover passed or failed with any change of timing. `a_flapping_cut` failed in 6 draws of 6, and `a_site_whose_standby_is_down_too` in 3.
We had blamed the age of answers, which is 600 to 700 ms with no fault, and the guard on returns. Both guesses were wrong.

`POLETOP_TEST_LUCK` now plays any test with other seeds. The figures below are of short runs of `probe.rules` on the village, in which each pole aggregates. Each is the longest that any reading waited in one run.

## A child stayed with a host that had died

A child sent to every host after 275 ms with no echo, and a twin echoed. That ended the wait, but the child changed hosts only if its own had been silent for a tick more. So its next frame went to the dead host, and it waited again.
The extra tick had been meant for poor links, where three hosts get each frame and any may be first. Now each note has a time by which its echo is due, and a host has failed once it has missed one.

| 30 draws: median, worst, and how many were over 1 s | before | after | and a reply with nothing new puts off no call |
| --- | --- | --- | --- |
| no fault | 0.70, 0.85, 0 | 0.73, 0.91, 0 | 0.69, 0.93, 0 |
| the root and its first twin fall silent | 0.99, 1.30, **13** | 0.79, 0.91, 0 | 0.78, 0.95, 0 |
| the root is cut off three times | 0.96, 1.05, **6** | 0.79, 0.92, 0 | 0.78, 0.90, 0 |
| only a pole's fourth host can serve | 0.84, 1.09, **5** | 0.79, 0.94, 0 | 0.76, 0.91, 0 |

So a failure now costs under 100 ms more than the worst loss of packets does. The last column was for one trace, in which a child's twin replied with a stale frame, and its promise of another held up every call for 460 ms.
It gained no more than the noise, had calm children called again and again, and was dropped.

These gained nothing that 15 or 30 draws could show, and were dropped: passes each 200 ms, so that tokens build up; no token for a mere echo; telling the new host at once; pushing moves to any child that has sent an urgent frame; and calling a child's twins a round trip later.
A pass as soon as the readings are 180 ms fresher took 10 to 30 ms off the medians and up to 110 ms off the worst, for up to 6% more packets between controllers.

## A move could take 1.4 s

The black-box check found a step in a sum that took 1.095 s, just after a host had failed. Only news went to every twin. A *move*, which crosses no threshold, had one path and no acknowledgement on the way down. There were four holes.

| hole | rule |
| --- | --- |
| The mover found a twin, but its calm siblings still counted on the dead host. | A twin at work tells moves to the children of a silent twin, by their mirrored bands. |
| They refused that answer. A calm scope's oldest reading is not the mover's, so the twin's answer was no younger than the dead host's. | Frames count moves, as they do news. |
| One lost answer cost a calm gateway a whole beat, with no failure at all. | The last move of a run is told twice. |
| The answer went to an aggregator that had died. | A part is due to speak after a move, so it is called, and then its twins are. |

With all but the second, the worst of 36 failures took 1.13 s on a flat tree and 1.22 s on a deep one. With all four they took **0.53 s** and 0.96 s, which includes up to 0.2 s for the sample. The tests are in `calm_moves.rs`.

The count costs two bytes in a frame, and was reviewed. What else could order two such answers?

- *The later to arrive,* or a flag that says "this has moved". A root that is cut off still hears its own gateways, so its stale answers would take turns with its twin's.
- *The date of the last change.* Whichever host computed last would win, with the same effect.
- *One count for news and moves.* A twin's table is 100 ms behind, so in a busy scope the twin that is first with news would lose.
- *One byte.* It wraps in two ticks of 64 busy gateways.

## A timer allowed for a link that nothing used

A timer waits for as long as its spell may have been dated too early. It took the greater of two bounds: the answer's age, and twice the scope's depth in round trips. The first is always true.
Behind one slow pole the frames went round by a twin, and were 340 to 500 ms old, while the depth still counted the slow link. The timer was over 1 s late in 4 sets of draws of 5. The second bound is gone.
