# C1: a slew of one clock stopped control for a thousand times as long

**How it showed.** A time service took 0.2 s off one board's clock. Everything sent to that board then looked 49 days old, for 200 s.

**Found by** a review.

**Cause.** Nodes kept time by `CLOCK_BOOTTIME`, which a time service slews by up to one part in ten. And a peer's estimate of that clock
kept its best reading for ever, less a drift of one part in a thousand, so it went on dating datagrams in the receiver's future. The same
slew could stretch a lease, and make a late datagram look fresh.

**Fix.** Nodes keep time by the raw clock plus the time spent suspended, which nobody can slew, and convert the drivers' times as they pass.
For a clock that loses time in any other way, such as a paused virtual machine's, the estimate now forgets: a stamp that contradicts it
replaces it. A datagram that is dated in the future counts as of any age, and is answered at once, so that its sender learns better.

**Cost.** Three readings of the clock in place of one. It was not measured. No format changed. For one round trip after a clock loses time,
ages can still be wrong by that much.

**Test.** `it_counts_a_suspend_and_no_slew`, and `ages_are_true_again_a_lease_after_one_clock_has_lost_any_time`. The
first case, on real processes, passes.
