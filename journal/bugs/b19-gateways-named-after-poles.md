# B19: gateways that were named after their poles stopped control

**How it showed.** The `gateway` column gave each gateway its pole's name. `init`, `check` and `deploy` accepted that, and every device
failed safe for good.

**Found by** a review.

**Cause.** Sessions and revocations go by name alone, so each took the other's place at its peers.

**Fix.** `init` and the compiler refuse a gateway with a controller's name. `init` also refuses an operator with the name of either, since
revoking one would revoke both.

**Cost.** Such grids are refused.

**Test.** `a_gateway_may_not_have_the_name_of_a_controller` and `no_name_is_given_twice`. The first case is now refused.
