# A first request waited as long as a repeat

A node that is behind puts off what it would repeat, so that overload ends. Two first tries were put off in the same way, though each is what lets the repeats stop.
Neither made a seed fail by itself. They were found by tracing the draws with the least time to spare, of seeds that had failed under other timings.

| | what happened | now |
| --- | --- | --- |
| A question for the leader | After pauses every controller counts as overloaded for 2 s. Each then held a new question until 1 s after its last, at each of three hops. | A new question waits 250 ms, and a repeat still waits 1 s. |
| A request for a permit | A strained gateway was given its first output, and kept its request for the 2.5 s between its check-ins. | A request that follows a new assignment or a permit goes to the depots at once. That replaces the same rule for searches alone. |

Each change by itself, in ms to spare before the deadline of promise 1:

| seed | change | before | after |
| --- | --- | --- | --- |
| 26009587, four draws | the question | 550, 844, 1,186, 1,193 | 1,526, 1,576, 1,625, 1,884 |
| 41300046, the worst draws | the permit | 2,107 and 2,344, of 16 | 3,028 and 3,030, of 24 |

Neither can feed an overload. A new request needs a new assignment or a permit, so it goes no faster than those come. New questions are bounded at four a second for each node.

**Tests.** `an_overloaded_node_puts_off_a_repeat_for_longer_than_a_new_question` and `a_gateway_that_is_behind_still_asks_at_once_for_the_permit_that_its_assignment_needs`.
