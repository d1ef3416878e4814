# C9: a busy controller went silent, and its watchdog killed it

**How it showed.** 100 controllers started on one core that other work shared, and six to eight of them were ended as stuck.

**Found by** a review.

**Cause.** A turn read up to 4,096 packets before it sent anything or fed the watchdog. Its silence made its peers send more.

**Fix.** A turn reads for 20 ms at most, in controllers and gateways alike. A backlog counts as being late, so the node blames nobody for a reply that is still in its socket.

**Cost.** One more reading of the clock for each packet. It was not measured.

**Test.** `a_slow_reader_gets_its_turn_back_with_packets_still_waiting_and_loses_none`. The first case passes. It had already stopped showing once
[check-ins were made cheap](../quarter-core.md), though the cause was still there.
