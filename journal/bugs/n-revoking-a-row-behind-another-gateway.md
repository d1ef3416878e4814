# Revoking a name that no gateway has passed in silence

**How it showed.** `poletop revoke bus/b1` was saved with no warning, though that bus was behind the gateway `g1`, which went
on.

**Found by** a tester.

**Cause.** Any `TABLE/ID` is accepted, so that a gateway which has been replaced can still be revoked.

**Fix.** It is still accepted, for that reason. The answer now says which gateway the row is behind, and that this does not
revoke it.

**Cost.** None.

**Test.** `revoking_a_row_that_is_behind_another_gateway_is_warned_of`.
