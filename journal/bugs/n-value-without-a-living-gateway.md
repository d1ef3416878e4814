# On harsh links a value was computed without a living gateway's readings

**How it showed.** Under `backstop.rules`, with still readings, no fault and harsh links, each of 12 runs of a minute gave some inverter a limit that was not the
reference's. So did 6 of 8 runs on quick links that lose 10% in runs. The limits were higher, since the sum lacked a gateway.

**Found by** a review, whose [stricter judge](t03-harsh-links-were-let-off.md) showed it.

**Cause.** A site gives a gateway up soon enough to save the leases of the others. If its readings are `optional`, the rules then go on without them. On poor
links that is after a few tries, which chance can lose.

**Fix.** Each frame says whether it is *frail*: whether readings come over round trips that add up to 200 ms, or to a node that has lately lost packets in runs.
It also says which of its cells or commands are *partial*: they could depend on an optional reading of a gateway that has been given up.
A gateway keeps each output's last whole command. For 5 s from its oldest reading, in a frail scope, a partial command can only renew that one. Any other counts as the fail-safe.
A timer counts nothing meanwhile, and the next whole answer shows it any dip.

The first form of this doubted every command of an answer that lacked a gateway. A tester showed that a dead gateway then made a latch miss its trip, though it could not depend on that gateway.
Another showed that each new plan doubted a long-dead gateway afresh, so that a fact caused a fail-safe. The time now belongs to the output.
And one dead gateway ended the doubt for good. A command now counts as whole if it lacks no more gateways than have outlasted the doubt.

That left two gaps. The 5 s ran from the last whole answer, so a scope that took longer to be whole gave a value that lacked a living gateway, as in seed 21000516.
And a partial command was taken while readings were seen to move, since promise 1 does not bind then. That exception is deleted.

Each frame now also says what its sites know of those that they have given up: that one has been heard in the last 4 s, that none has but the part has only just woken, or that all have been
called for 4 s in vain. The doubt lasts until the last of these. A neighbour that is heard, with frames too old to use, makes a scope frail on any links.
The first form of this had no end. A tester showed that one congested modem then kept its whole scope in fail-safe, so a neighbour that has given nothing fresh for 10 s now counts as silent.
The same tester showed that a restarting gateway's first notes, which have no frame, counted as late.
And each new plan doubted such a gateway afresh, so that a fact took over 10 s. A part that has had nothing fresh from it now says only that it has just woken.
A command that is doubted leaves the last one in force until its lease ends.

Marking the missing readings as if they were required would have been simpler. But one unlucky gateway would then send a whole grid to its fail-safe under a cap that does not bind.

**Cost.** Where there was a wrong value there is a fail-safe, so a still `backstop` on two harsh hops has about three times as much of that. On such links a gateway that really dies
costs up to 3 s of fail-safe to the setpoints that could depend on it, and would change. One that is heard but always late costs them that for 10 s.
A large scope on harsh links often lacks some gateway, and is now in fail-safe then even while readings move. Standard links pay nothing. A frame has three more bytes, and the protocol's number is raised.

No time can be long enough for certain, since a dead gateway must be done without in the end. In 3 s more a gateway sends each of its hosts a dozen packets or more.
A node learns that quick links are lossy from its first three runs of loss, which takes some seconds after it starts.

**Test.** `no_value_is_computed_without_a_living_gateway_on_harsh_links` and the three after it, and `gateway/tests/rules/doubts.rs`.

**Open.** On links that have shown no loss or length, a gateway that falls silent is done without at once. If its link has only become slow, a value lacks it until that lease ends
(`known_issue_no_value_lacks_a_gateway_whose_good_link_suddenly_becomes_slow`). Nothing tells the two apart until a late frame comes.

Doubting on all links was tried. That test then passes, but every death of a gateway costs a fail-safe, which `optional` is there to avoid. So
`a_dead_gateway_is_done_without_at_once_on_standard_links_and_in_seconds_on_harsh_ones` and `a_gateway_that_dies_again_and_again_costs_the_others_no_failsafe_on_standard_links` fail, and it was not kept.

No design can pass both. Take two runs, in one of which a gateway dies just as, in the other, its link begins to take 1.7 s. Every other node sees the same until the first late frame comes, and leases can end before that.
Each device must then be given either the value without that gateway or its fail-safe, and it is the same in both runs. Nor would any longer wait be a cure, since a link can be slower than that.
A program that must never do without a reading should not declare it `optional`.

A gateway that has been heard but late for 10 s is also done without, though it is alive. The test that forbade this is kept as it was, as
`known_issue_no_value_is_computed_without_a_gateway_that_is_heard_but_late`. The first form of the fix passed it, and kept a whole scope in fail-safe for as long as one modem was congested.
