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

Promise 1 binds only while readings are still. So a partial command is taken for 2.5 s after two commands that lacked the same gateways have differed. Without that, a scope of
thousands of gateways on harsh links, which always lacks some, would be mostly in fail-safe. Beside a dead gateway the others are counted and not named, so one that goes in the very answer in which another returns can be taken for a move.

Marking the missing readings as if they were required would have been simpler. But one unlucky gateway would then send a whole grid to its fail-safe under a cap that does not bind.

**Cost.** Where there was a wrong value there is a fail-safe, so a still `backstop` on two harsh hops has about three times as much of that. On such links a gateway that really dies
costs up to 3 s of fail-safe to the setpoints that could depend on it, were still, and would change. Standard links pay nothing. A frame has two more bytes, and the protocol's number is raised.

No time can be long enough for certain, since a dead gateway must be done without in the end. In 3 s more a gateway sends each of its hosts a dozen packets or more.
A node learns that quick links are lossy from its first three runs of loss, which takes some seconds after it starts.

**Test.** `no_value_is_computed_without_a_living_gateway_on_harsh_links` and the three after it, and `gateway/tests/rules/doubts.rs`.

**Open.** A scope that has had no whole answer for 5 s takes a partial one, though its gateways are alive. In seed 21000516, a grid-wide scope on harsh links that was recovering from faults,
such a value stood for 0.15 s after the deadline in one draw. That seed comes and goes with the timing, and was not traced, so `known_issue_no_value_lacks_a_living_gateway_however_long_its_scope_takes_to_be_whole` shows only the likely cause.
Nothing tells those gateways from dead ones, so what is left is to make such a scope whole sooner.
