# A doubt went round a ring of states for ever, and swallowed its commands

**Found by** the author of [the one rule for all states](a-dead-sensor-swallowed-the-next-command.md), a model, whose rule caused it.

**How it showed.** Two timers set and reset a latch in turn, to give a command every 4 s. With no fault at all, only the first was written.

**Cause.** Each state starts afresh at its deploy. Its end made the next one afresh, and that the next, all the way round. The earlier cases had let no reset do so, which broke most rings by luck.

**Fix.** A state whose last turn was a release is not released by other states on its next. Whatever has gone round a ring comes back to such a one. A reading's return always counts.
One pulse was still lost when a name happened to fade just as the latch turned. So a gap that falls out of a timer's past, or a follower that has counted most of its way out, is no return.

**Test.** `no_doubt_goes_round_a_ring_of_states_for_ever`.

**Cost.** None.

**Still open.** Where many gateways share one ring, their states turn an answer or two apart, and a late one's end releases an early one on its next turn. Some commands after a deploy or a fault are then swallowed, as they were before that rule.
`known_issue_no_doubt_goes_round_a_ring_that_many_gateways_share` shows it. Each name would have to carry the fault that it comes from, so that no state is released twice by one. That has not been built.

What was left open here was taken up by [sure commands](../sure-commands.md), which also renamed its tests.
