# B18: a replaced keeper went on serving, even to an operator revoked later

**How it showed.** An operator was revoked after s3's seat had moved, and still got live readings from s3.

**Found by** a review.

**Cause.** The API was opened when a controller became a keeper, and never closed.

**Fix.** It is open only while the controller has a leader, or is a keeper by all that it knows: a leader's last word, or
else its ledger and its slice.

**Cost.** A keeper that is leaving does not answer `status` while there is no leader.

**Test.** `a_board_that_has_been_replaced_closes_its_api_and_keeps_it_closed`. The first case now passes.
