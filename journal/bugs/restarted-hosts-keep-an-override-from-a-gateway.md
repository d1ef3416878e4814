# Restarted hosts keep an override with two bounds from a gateway

**Found by** a tester (a model) who wrote none of the code, on reading the fix of [the old disk's lifted override](an-old-disk-brings-a-lifted-override-back.md). It is a regression of that fix, 8fe5162a.

**How it showed.** A gateway was cut off while `--at-most 2 --at-least 0.5` was saved. Its area's controllers restarted, and its link returned.

| the keepers | before that fix | after it |
| --- | --- | --- |
| are dead | 2 kW | 8 kW by rule, and it stays, in 3 plays of 3 |
| were cut off, and return with the gateway | 2 kW in 8 turns of 8 | 8 kW for 0.06 to 0.31 s, in 4 turns of 24 |

**Cause.** `Carrier::hear` holds back the whole of a piece that comes from below with a lower bound, and so its upper bound too. Such a piece is owed to no gateway, so `Returning` tells one that it has missed nothing.
By the code, a depot does not offer a piece that the host has shown to it, so the leader's reply can come before the host's next question about that piece. The second case should then need only an `--at-least`; that was not played.

**Fix.** Only a piece with no upper bound is held back, and a gateway gets no leader's reply while one that is for it is.

**Left.** An old disk can again bring back a lifted override that has both bounds, as it could before 8fe5162a. That is the lesser harm. With no leader, a returning gateway lacks a plain `--at-least` that its restarted hosts hold back.

**Test.** The story `restarted_hosts_keep_an_override_with_two_bounds_from_a_gateway`, and its `--leader`. With only the upper bound it passes. `restarted_hosts_with_no_leader_keep_an_at_least_from_a_gateway` shows the plain `--at-least`, which is open.

**Since fixed by [manifests](../manifests.md),** which have replaced any waits and unit tests above. Hosts now store their overrides and manifests, and hold no piece back.
