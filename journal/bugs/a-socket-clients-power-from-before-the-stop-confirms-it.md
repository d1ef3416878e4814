# A socket client's power from before the stop confirms it

**Found by** a tester (a model) who wrote none of the code, on `d9c0dde5`. Suggested rank: 1.

**How it showed.** A client reads its limit back at once and its power seldom. `stop` said that 1 of 1 had confirmed, and exited with 0, on a power of 0 from before the stop, while the inverter made 4 kW.

**Cause,** by reading. `Witness::evidence` (`crates/edge/drivers/src/witness.rs`) compares the time of the read-back with the write's arrival, but not that of the power. `Ledger::note_power` (`ledger/telling.rs`) is not given `taken` at all.

**Open.**

**Test.** The story `a_socket_clients_power_from_before_the_stop_confirms_it`, in `testbed/checks/bugs/tests/equipment`.
