# C11: a standby that was dropped and restored never served again

**How it showed.** A pole was dead. A grid model gave its site another standby, and was taken back a second later. The first standby then replied to the gateways but never answered them.

**Found by** a review.

**Cause.** The time from which a part stops serving a gateway could only fall.

**Fix.** A slice that has the gateway again undoes its dismissal.

**Cost.** None.

**Test.** `a_standby_that_is_dropped_and_restored_serves_again`. The first case passes: 12 to 40 inverter-seconds in fail-safe, where it had 714 to 2,354.
