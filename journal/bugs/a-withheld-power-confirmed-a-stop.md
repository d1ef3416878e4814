# A stop was confirmed while the gateway read full power

**How it showed.** Four inverters showed a limit of 0 and made 4 kW, and all were counted as having confirmed. Each one's power was withheld from the rules: for another column, for its bounds, or for its state.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** Only samples for the rules were held against a limit, and a device with none was taken to be idle.

**Fix.** Any positive power that was read counts against a limit, unless it is one of the usual signs for "not measured". A reading that is too doubtful to act on is still reason enough not to confirm.

**Cost.** A stopped inverter whose register freezes at its last power is called contradicted.

**Tests.** `a_power_that_is_withheld_from_the_rules_still_contradicts_the_stop`, and the story `stop_is_confirmed_while_a_dropped_reading_shows_full_power`. Both failed before.
