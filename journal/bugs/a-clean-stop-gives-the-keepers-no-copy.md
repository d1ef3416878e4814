# A clean stop gives the keepers no copy

**Open.** A board that is stopped cleanly and replaced loses up to a minute of a `kept` state's `rate`, which can lift a cut.

**How it showed.** A state counted to its end and held an inverter at 0. The board was replaced 15 s later, and the inverter got full power.

**Found by** a tester (a model) who wrote none of the code.

**Cause,** by the tester's reading. A rate is copied only once a minute, and a gateway that is stopping gives no word.

**Left to try.** Copy it when it stops or reaches an end of its range, and at a clean stop. Nothing has been tried.

**Test.** The story `a_clean_stop_gives_the_keepers_no_copy`.
