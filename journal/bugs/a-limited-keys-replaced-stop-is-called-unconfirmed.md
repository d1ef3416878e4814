# A limited key's replaced stop was called unconfirmed

**Found by** a tester (a model) who wrote none of the code. Suggested rank: 3.

**How it showed.** One limited key gave two stops. The first, while it waited or when repeated by its `--id`, said that no device had confirmed it and that it was not in force, and exited with 4. Every inverter was at 0, under the second.

**Cause,** by reading. `replace_earlier_stops` (`crates/control/keeper/src/overrides/lifting.rs`) logs an ordinary lift, and the tools ask only about their own stop.

**Fix.** The command asks about the stop that has taken its place, and the keepers' warning says that it was replaced.

**Test.** The story `a_limited_keys_replaced_stop_is_called_unconfirmed`, in `testbed/checks/bugs`.
