# Three old answers that cost a lease

These cures were [left out of release 0.6.0](#why-they-were-out), and are now in the tree, each with a unit test that fails without it.

**What was seen.** A first, broad change to when standbys tell news gave the simulated tests other draws, and four stories failed. The change was not the cause of any. Each trace showed an old frame that was preferred to a younger one.

## A refused answer revived a dispute

With the root's area cut off, eight inverters of another failed safe (`whichever_area_is_cut_off_no_inverter_of_another_fails_safe`).
[A stale answer](bugs/a-stale-answer-revived-a-dispute.md) is no evidence of a lost site unless it is a tick younger than the last whole one that the gateway took. But this gateway had refused the last few, as out of order.
A standby's copy of one of those was 212 ms younger than what it had taken, and reopened the dispute 235 ms before the lease's end. A second witness came 3 ms too late.

**The cure.** It is compared with the last whole answer that was heard, too.

## A root went back to a better host for a frame that was far behind

Gateways went dark one after another, and seven bystanders failed safe (`gateways_that_go_dark_together_under_a_hub_cost_the_others_no_failsafe`).
A node goes back to a better host whose frame has passed the one that it holds. That standby had yet to give up a dark gateway, so its frame was 1.57 s old, where the root's was 0.9 s.
The count changed on it, which left the leases 300 ms and no time to prove the next answer.

**The cure.** That rule does not apply to a frame that is late, and two ticks older than the one that is held.

## A host that was cut off kept the standbys out

A pole's inverters waited 1.06 s (`a_pole_that_is_cut_off_while_packets_are_held_back`), and four of a crowded feeder failed safe (`a_crowded_feeder_has_time_to_take_over_the_parent_or_a_child`).
In both, the gateway had refused a standby's younger answer for want of a proof. Its own host, which was cut off, then passed on an answer that was no younger than its last but had other values. The proof had to begin again.
There was a rule for that, but only once the own host's answers were 1.2 s old when they came.

**The cure.** For two ticks after such a refusal, a gateway drops a move of its own host that adds nothing, is 800 ms old, and is a tick older than what was refused. News is taken as before.

## What they gain

These are simulated draws that failed, with all three cures together, on the build that had that change to news. Each cure was logged when it acted, and the draws that were traced needed only their own.

| story | draws | before | after |
| --- | --- | --- | --- |
| area `s1` is cut off | 40 | 2 | 1 |
| gateways go dark | 200 | 4 | 0 |
| a pole is cut off while packets are held back | 60 | 3 | 2 |
| a crowded feeder's pole is cut off | 1 | 1 | 0 |

**Only the second cure is shown to help beyond the draw that was traced.** The three draws that still fail do so exactly as before, and were not traced: 16 of the first story, and 52 and 57 of the third.

## Why they were out

We had taken these states to be rare. But each arises about once in a run of its story, and the cures change 18 of the 30 runs of `scripts/digests`, so they give most fault tests another draw.

The change to news was narrowed, and every fault test then passed without them. With them, on that build, all 103 tests of `seeds` passed, and 419 of the 455 of `sim`.
`still::a_start_on_narrow_links_converges_in_time` failed, and the run was ended before the other 35 had finished. That failure was not traced, so we do not know whether a cure causes it or only its new draw does.
Each cure was not played through the suite by itself. The second is the one to try first.
