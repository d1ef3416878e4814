# Another team's view turns SCADA's over-voltage invalid

**Found by** a tester (a model) who wrote none of the code, with [the check `teams`](../drawn-teams.md). Suggested rank: 3.

**How it showed.** SCADA had an indication of `voltage`'s view `high`, by its short name. A limited key deployed a program with a view `high` of its own, and got no warning. The point was invalid from then on, and missed an over-voltage. A state or an alarm of that name does the same.

**Cause,** by reading. `find` (`crates/control/inspect/src/naming.rs`) refuses a short name that two programs have. [An earlier fix](another-teams-names-silenced-the-alarms.md) refuses a fact that would take the name over, and left this. Nothing in the manual or in `scada --check` asks for the full name.

**Fix.** Open.

**Test.** The story `another_teams_view_turns_scadas_over_voltage_invalid`, in `testbed/checks/bugs`.
