# The history mixed devices of two tables that share an id

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Two tables of inverters each had a device `1`. `report --by customer` listed one customer, with the energy of both and the loss of the one that was held back. `why 1 --at` joins them too, and refuses `rooftop/1`. With an inverter and a battery that were both `7`, it said that 7 was in fail-safe while the inverter ran freely.

**Cause.** `Totals` in `crates/control/historian/src/store/mod.rs` goes by id and feeder, and `SetpointRow` has no table. So `why` and `report` in `past.rs` cannot tell the two apart.

**Fix.** Open.

**Test.** The story `history_mixes_devices_of_two_tables_that_share_an_id`.
