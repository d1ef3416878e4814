# A clean stop gives the keepers no copy

A board that is stopped cleanly and replaced loses up to a minute of a `kept` state's `rate`, which can lift a cut.

**How it showed.** A state counted to its end and held an inverter at 0. The board was replaced 15 s later, and the inverter got full power.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** A rate is copied only once a minute, and a gateway that is stopping gives no word.

**Fix.** After its fail-safes, a gateway that is stopping tells of any rows that the keepers lack. It hears nothing but permits then, and writes nothing.
A copy whenever a rate comes to rest was considered. A noisy ramp would then cost the keepers six times as much, and a crash may lose a minute in any case.

**Tests.** The story `a_clean_stop_gives_the_keepers_no_copy`, and `a_clean_stop_leaves_the_keepers_what_a_rate_has_added_and_then_writes_nothing`.

**Cost.** Such a stop takes two round trips to the leader. If no permit comes in about 0.6 s it gives up, and the log says so. A gateway with many thousands of rows may be answered later than that.

**What failed.** It first waited 3 s. Another tester found that a plain restart with no leader then had the gateway given up, which lifted the cuts of its `optional` latch for 4 s.
See `a_stop_that_no_leader_answers_is_over_before_hosts_would_give_the_gateway_up`.
