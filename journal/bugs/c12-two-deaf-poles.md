# C12: two poles that lost their gateways defeated failover

**How it showed.** A feeder's root pole and one of its children both lost their links to gateways. The feeder failed safe for good, though standbys could reach every gateway.

**Found by** a review.

**Cause.** Each site's gateways woke a standby. But each standby talked only to the other site's first host, which replied, so the two never met.

**Fix.** A standby whose answer lacks gateways sends its frame to every host of its parent once a second, without waking any. A controller that hears a fuller frame from beyond its reach extends its
reach to the sender. At first only parents did so. The other children then asked nobody for their whole answers, and one lost packet was a moment's fail-safe.

**Cost.** Up to three more packets a second from such a standby. The two can take a second to meet, so the second fault may still cause a moment's fail-safe.

**Test.** `standbys_find_each_other_when_a_root_and_its_child_have_both_lost_their_gateways`. The first case passes. So did every pair and triple of six controllers, in simulation.
