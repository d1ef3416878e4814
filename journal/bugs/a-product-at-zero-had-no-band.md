# A product of two zeros had no band

**Found by** a tester (a model) who wrote none of the code. It is part of row V8 of the list of `a79917ef`.

**How it showed.** Under `sqrt(P * P + Q * Q) > 50`, an overload that began from a flow of exactly 0 waited over a second for a renewal.

**Cause.** Room was handed back through a product by its slopes. At `0 * 0` both are nothing, so each factor was given all the room there is. A quotient with a dividend of 0 had the same flaw, and nothing kept a divisor from reaching 0.
The property test let 1% of moves matter, and moved one value at a time.

**Fix.** `bands/curved.rs` solves for rooms whose four corners keep the product within its own. A quotient is a product with a reciprocal. A divisor stays on its side of zero.
That alone would make `max(Total, 0.001)` bound the total, so an operand is now free on the side where a constant caps the result.

**Tests.** `products_and_quotients_are_bounded_at_zero_too`, and the story `overload_from_zero_flow_waits_for_a_renewal`. `the_bands_of_random_programs_hold` now allows no move to matter, and also moves all values at once. None did in 3,000 programs.
It no longer asks that a view which nothing counts keep its number of distinct rows, since no setpoint rests on that. **Cost.** A reading that rests at 0 under such a rule is sent when it leaves it.
