# A limited key's range ends the record of energy

**Found by** a tester (a model) who wrote none of the code, with [the check `teams`](../drawn-teams.md). Suggested rank: 1.

**How it showed.** `main` did not read `power`. A limited key deployed a program that claimed no inverter, and declared `power(inverter; kw: 0..5)`. From then on an inverter that made 8 kW had no energy in the history or in `report`, and no alarm said so. A range on `available_kw` ends the record of lost energy in the same way, even if `main` reads `kw`.

**Cause,** by reading. `energy` (`crates/control/historian/src/minute.rs`) leaves out a power that is beyond every range that is declared for its column. A program that does not declare the column has no say, so one program's range decides for all.

**Fix.** Only the range that `main` declares says which powers are recorded.

**Left.** With no `main`, it is still the widest of the named programs' ranges, even if only one declares that column.

**Test.** The story `a_limited_keys_range_ends_the_record_of_energy`, in `testbed/checks/bugs`.
