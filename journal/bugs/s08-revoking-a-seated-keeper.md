# S8: revoking a keeper that still had its seat ended saves for good

**How it showed.** `keeper replace s3 s4` was saved while s4 was away, and then `revoke s3`. After one restart there was
never a leader again.

**Found by** a review.

**Cause.** The judge looked only at the keepers that operators had named, and not at the seats. The others still needed s3,
and no longer listened to it.

**Fix.** The revocation is refused until the seat has moved, and is not judged while a change of seats is uncommitted. The
refusal says what to do.

**Cost.** A stolen keeper can be revoked only once some successor has answered. A cluster that is already in the old state is
not repaired.

**Test.** `a_keeper_is_revoked_only_once_its_seat_has_moved`, and revocations in the random trials. The first case now
passes.
