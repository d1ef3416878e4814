# One stalled gateway was taken for a queue, and a healthy feeder failed safe

**How it showed.** In `bad-luck saved_stream` a fact is saved every 0.45 s, while ten feeders of one scope each have a gateway in some trouble. The eleventh is healthy, and failed safe for about 1.7 s in 4 runs of 7.
Before [each plan had a deadline](w01-saved-stop-is-ignored.md) it did so in none of 5, but was 5.2 s behind the saves.

**Cause.** A site takes four late replies in a row from gateways for a queue, and adds twice the delay to its timeouts, up to 2 s. Nothing required them to be from different gateways. One that is paused for 2.5 s
answers all that has waited when it wakes, and so gives all four. A new plan's part says nothing until it has heard or given up each gateway, and giving one up takes three timeouts.

Log lines in real runs showed the pole with a second of that allowance still left, and the root waiting for it. A plan's first answer came after as much as 4.4 s, where 0.85 s is usual. So the plan reached its deadline of 3.5 s with no answer.
The fault was older than the deadline, which only turned a delay into a fail-safe.

**Fix.** The four replies must be from at least two gateways, as the signs that strain a node already had to be.

| four real runs at once | runs with a fail-safe | a plan's first answer, at worst |
| --- | --- | --- |
| before, with log lines | 4 of 4 | 4.4 s |
| after, with log lines | 0 of 4 | 1.0 s |
| after, without | 0 of 4 | not measured |

**Cost.** A site with one gateway no longer stretches all its timeouts for that one's late replies. The timeout for that gateway still follows its round trips.

**Wrong guesses.** We blamed the work of running many plans at once, and then a strained gateway that drops all but the newest. The healthy gateway was not strained at any deadline.

**Cured later.** When a plan had no answer at its deadline, the gateway wrote the fail-safe of its *newest* plan, and then took no answer of those between. In a stream that made the fail-safe last until the newest had answered, which was up to 3.8 s.
It now writes that of the plan whose deadline it is. If no plan answers, that costs one write for each change, as it would if all did. The test is `a_plan_that_answers_just_after_its_deadline_ends_the_failsafe_though_another_has_come`.

**Test.** `late_replies_from_one_gateway_stretch_no_timeout_until_another_is_late_too`, and the real case above. Two stories in the simulator, with a stalling gateway beside one dead one and beside three, passed without the fix, and were dropped. We did not find out why.

## A reversal that this brought to light

The fix changed the luck of seed 3016165, and its second draw failed `reversal`. An output had 10, lapsed, and its gateway restarted. It then got 5, and 54 ms later 10 again, from a newer plan on older readings.
[A value from before a fail-safe](w02-setpoint-came-back-when-hosts-swapped.md) may not come back like that, but a restart forgot which value it had been.

An output's first value at a gateway is now taken to replace any other. So the next must come by the same route, or on readings from after the first. A failover at just that moment waits for a trip round the tree, and on slow links may lapse.
At first that held only for outputs that the gateway's disk knew of. It missed an empty disk, and a device that had moved to the gateway or been given back. The rule now has no such condition, and is shorter for it.
Four of the gateway's tests changed host just after an output's very first value. They now let that value stand for 0.7 s beforehand, and assert what they did.

**Tests.** `a_value_from_before_a_restart_does_not_replace_the_next_on_older_readings`, `a_value_from_another_gateway_does_not_replace_this_ones_first_on_older_readings` and
`a_device_that_is_given_back_does_not_return_to_the_other_gateways_value_on_older_readings`.
