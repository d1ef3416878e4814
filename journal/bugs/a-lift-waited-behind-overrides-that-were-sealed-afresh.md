# A lift waited behind overrides that were sealed afresh

**Found by** the story `the_stop_waits_behind_overrides_that_are_sealed_afresh`, once [a lift had to wait for all that its gateway is owed](catching-up-fails-on-busy-cores.md).

**How it showed.** With 500 overrides of 150 inverters, a lift had not acted 40 s after the third revocation. The stop itself took 0.6, 3.2 and then 4.0 s.

**Cause.** The wait was right, and the backlog was needlessly slow. Each revocation adds a copy of every piece. For each few that came, a controller worked out afresh who was owed each of all of them,
and a gateway compared each of its outputs with every id in all of them. A profile showed most of their time there.

**Fix.** A controller addresses only the new pieces at once, and reviews all at its next round. A gateway works out its bounds again only for a piece that it does not have under another seal.

**What failed, or was left.** Not waiting for a piece that the asker has under an earlier seal had been tried. It left the nodes as busy, and that seal may be void.
Dropping the earlier copies would let a thief's piece, with a high generation, keep the true one out. So copies still add up until their override is lifted.

**Tests.** That story, and `a_piece_that_is_only_sealed_afresh_has_no_bounds_worked_out_again`. **Cost.** None.
