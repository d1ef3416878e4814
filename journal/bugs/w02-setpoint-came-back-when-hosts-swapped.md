# W2: a setpoint went A, B, A when two hosts swapped sites

**How it showed.** Readings only rose, and in each of 30 feeders one pole lost its links for a second, again and again. In about one failover of 700 a device got its last setpoint again. `poletop sim` exited with 0.

**Cause.** A gateway lets a value come back at once if the answer has [the same route](n-setpoint-goes-back-after-failover.md) as the one that replaced it, since readings on one route only get newer. A route was a 16-bit
sum of the hosts' boots, times powers of 3. Two hosts with equal weights could swap sites and leave it unchanged. Any other two routes also met once in 65,536, and the digest was all that safety rested on.

## Options

1. **A wider or better digest.** It makes a collision rare, and leaves the argument what it was.
2. **Dates alone:** a value comes back only on readings that were all taken after it was left. That is the simplest, but a cut that is needed again would wait for a trip round the tree, and on slow links its lease would end first.
3. **A count of changes of host.** It is exact, but hosts take turns while a standby is awake, so nearly every answer would be of a new route, and that is option 2 again.
4. **Each part numbers its routes.** This was chosen.

A part remembers the last eight combinations of frames that it has used: for each neighbour, which start of which host, by which of that one's routes, and the frame's id. A new frame keeps a combination's number only
if all those are the same and no id is lower. Otherwise it gets a number that this start has never used. The gateway compares the plan, the host, its boot and that number. So a value comes back only on the strength of
frame ids or of dates. The old digest also trusted the rule of belief never to go back to an earlier frame of one host, and that is now checked. Forgetting a combination costs only time.

**A sibling.** Only computed values were remembered. But a program may stop a device by giving it no value, and a host that was behind could then undo the stop, or repeat it. A fail-safe that the rules gave is now a step like any other.
One that is only for want of a gateway is not, since no reading caused it, and the first host that can should end it.

That at first opened a hole, which the new check found in seed 20000675. An output went from 0 to its fail-safe, then to 0.5, and 4 ms later back to 0 on older readings, since the 0 counted as left two seconds before.
A value that ends a fail-safe now also replaces the one from before it: `a_value_from_before_a_failsafe_does_not_replace_the_next_on_older_readings`.

**Cost.** The field is as many bytes as a frame's id, where it was three. A gateway's own frames still have one. No duration or mode was added.

**Not cured.** Another host, or a new plan, can still give a value that the device has not had, on older readings. A tester saw 7.43, 10, 7.65 and 10 within 140 ms at a change of plan. Each is right for a fresh cut.
To rule that out, an answer by a new route would need readings from after the last change. While values move in every tick none has those, so a failover would end in a lapse. It takes a cut that names each gateway's frame.

## The check

`reversal` finds each computed setpoint that its output has left in the last 2 s, and compares its cut, reading by reading, with the cut that replaced it. It knows nothing of routes. On the old code it failed three of four
runs of the case above, with 2 to 5 reversals in each. It needs traces, and it does not judge the sibling, since the cut behind a fail-safe is not traced.

**The first test could not fail on the old digest.** It ran the case above once, for 200 s, and that draw happened to have no collision. So we put the digest back beside the
planted bug `routes-are-taken-for-one`, and counted reversals in draws of 20 s and 30 feeders.

| links, and cuts | planted bug, in each draw | old digest |
| --- | --- | --- |
| standard, every 3.1 s | 11 to 19 | not tried |
| 60 ms and 60 of jitter, every 3.1 s | 51 to 67 | none in 4 draws |
| 100 ms, 100 of jitter and 10% loss, every 3.1 s | 80 to 122 | 1 in 4 draws |
| 30 ms and 150 of jitter, every 2 s | not tried | 2 in 4 draws |
| six other rhythms, three of which also cut the second pole | not tried | 2 in 20 draws |

The test now has the fourth row's links, with 10 feeders and four draws. The planted bug gives 27 reversals in its first. No rhythm made the digest's own collision common enough for a quick test, so that is
left to `a_route_goes_on_only_through_the_same_hosts_in_the_same_places_and_no_earlier_frame`, which swaps two hosts directly.

**Tests.** `no_setpoint_comes_back_when_two_hosts_swap_sites` in the simulator, and `a_failsafe_that_the_rules_gave_is_neither_undone_nor_repeated_on_older_readings` at a gateway.
