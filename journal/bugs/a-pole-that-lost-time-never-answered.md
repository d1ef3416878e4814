# A pole that had lost time never answered a gateway

**Found by** [the long search](../the-long-search.md), in seed 118500566.

**How it showed.** A `wired` gateway restarted while its pole's clock stood still for 3 s. It stayed in fail-safe for 20 s, on perfect links.

**Cause.** The pole takes [the time that it has lost](n-clock-that-stands-still.md) off that gateway's dates, until the gateway reports on a later datagram of the pole's. So every frame looked 3 s old. The pole had no answer to give,
and sent nothing to report on until the next routine check-in.

**Fix.** A node replies with a `Pong` to a datagram that it ages by a tick or more, and that has no such report.

**Test.** `a_gateway_whose_frames_all_look_too_old_is_soon_answered_again`.

**Cost.** A few packets for each such peer, after a clock has stood still.
