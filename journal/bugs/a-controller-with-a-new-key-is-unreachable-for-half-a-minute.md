# A controller with a new key is unreachable for half a minute

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Soon after a `rotate retire` of another node, a pole was killed, given a new key and started. `sites` said "its home does not answer" for 31 to 37 s, and `rotate retire` of that pole was refused meanwhile. Setpoints were not affected.

**Cause,** by reading. The key for QUIC's stateless resets is derived from the credentials. So peers with an open connection do not believe the new start's resets, and wait for `IDLE_TIMEOUT`.

**Fix.** None was tried.

**Test.** The story `a_controller_with_a_new_key_is_unreachable_for_half_a_minute`.
