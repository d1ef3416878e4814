# Another team's columns turn SCADA's measurements invalid

**Found by** a tester (a model) who wrote none of the code, with [the check `teams`](../drawn-teams.md). Suggested rank: 2.

**How it showed.** A limited key deployed `market`, which left `rated_kw` out of the table `inverter`, and had another name for the column of `limit`. `watch inverter` lost that column, and SCADA's measurements of an inverter's rating and limit were invalid from then on. The same program under the name `zonal` did no harm.

**Cause,** by reading. `find` (`crates/control/inspect/src/naming.rs`) gives a shared relation as the first program by name declares it. `find_each` adds the other programs' declarations only for an input.

**Fix.** A table or an output is shown with every column that any program declares, as an input was. Two names for one column of an output give two columns. A key of several cells still goes by the first declaration.

**Test.** The story `another_teams_columns_turn_scadas_measurements_invalid`, in `testbed/checks/bugs`.
