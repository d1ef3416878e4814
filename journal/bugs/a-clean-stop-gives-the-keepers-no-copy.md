# A clean stop gives the keepers no copy

A board that is stopped cleanly and replaced loses up to a minute of a `kept` state's `rate`, which can lift a cut.

**How it showed.** A state counted to its end and held an inverter at 0. The board was replaced 15 s later, and the inverter got full power.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** A rate is copied only once a minute, and a gateway that is stopping gives no word.

**Fix.** After its fail-safes, a gateway that is stopping tells of any rows that the keepers lack. It hears nothing but permits then, and writes nothing.
A copy whenever a rate comes to rest was considered. A noisy ramp would then cost the keepers six times as much, and a crash may lose a minute in any case.

**Tests.** The story `a_clean_stop_gives_the_keepers_no_copy`, and `a_clean_stop_leaves_the_keepers_what_a_rate_has_added_and_then_writes_nothing`.

**Cost.** Such a stop takes two round trips to the leader. With no leader it takes 3 s, and the log says to keep the data folder.
