# A stream of facts costs a fail-safe on boards with little time to spare

With a fact every 0.45 s, a tester saw a healthy feeder fail safe. That had [another cause](n-one-stalled-gateway-slows-its-pole.md), which is fixed, but the search for it found this one.

The simulator shows it on the village, with 31 facts in 14 s. Each cell counts the draws, of three, in which a healthy feeder failed safe.

| share of a core | a stream, and a dead gateway | two facts, and a dead gateway | a stream alone |
| --- | --- | --- | --- |
| 0.01 | 0 | 0 | 0 |
| 0.006 | 0 | 0 | 0 |
| 0.004 | 3 | 0 | 3 |

It takes no dead gateway. The stream is enough, on boards so slow that a cold start takes 3.7 s and not 2. A fail-safe is no wrong answer, but
`docs/promises.md` says that a deploy causes none.

**Cause.** Each fact was a plan with edges of its own, which had to be woken and run beside the last.

**Fix.** All plans of a tree now share [one edge](../one-edge-for-all-plans.md).

**Test.** `a_stream_of_facts_costs_no_failsafe_on_boards_with_little_time_to_spare`.
