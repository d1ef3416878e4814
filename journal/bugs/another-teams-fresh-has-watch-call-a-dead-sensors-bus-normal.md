# Another team's `fresh` had `watch` call a dead sensor's bus normal

**Found by** a tester (a model) who wrote none of the code. Suggested rank: 1.

**How it showed.** A limited key's program read the voltage with `fresh 1 h`. A sensor died, and `main` failed its inverter safe. `watch main.normal` went on listing that bus, in no doubt.

**Cause,** by reading. A gateway keeps a reading for the most patient program. `Inspector::read` (`crates/control/inspect/src/readings.rs`) takes it at any age, and only previews use `read_to_run`.

**Fix.** With several programs, a view is worked out only from readings that are young enough for its own program.

**Test.** The story `another_teams_fresh_has_watch_call_a_dead_sensors_bus_normal`, in `testbed/checks/bugs`.
