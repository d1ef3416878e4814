# An `--at-least` overtook an earlier `--at-most`

**Found by** two testers (models) who wrote none of the code.

**How it showed.** While a gateway was cut off, a crew's `--at-most 0` was saved, and then an `--at-least 4` on the feeder. On its return the crew's inverter had 4 kW for a round trip, after 5 cuts of 6.

**Cause.** Pieces travelled in any order, the newest first if the gateway asked, and each bounds the fail-safe as soon as it comes.

**Fix.** At every hop, a piece with a lower bound is neither offered nor given until the peer has acknowledged each piece that it is owed with an upper bound below that.

**Rejected, untried.** The gateway could hold such a piece back as it does a lift. But an `--at-least` can be a safety bound too, and would then not arrive where the leader had just been lost.

**Tests.** `no_lower_bound_arrives_before_an_upper_one_that_it_must_yield_to`, and the stories `an_at_least_overtakes_an_earlier_at_most` and `returning_gateway_takes_an_at_least_before_an_at_most`.

**Cost.** Such a piece comes about two round trips later at each hop where both are owed.

**What is left.** A host that has restarted, and has the `--at-least` from another gateway before it hears any depot, does not know of the `--at-most`.
