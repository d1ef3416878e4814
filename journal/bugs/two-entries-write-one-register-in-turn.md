# Two `[[modbus]]` entries with one address write its register in turn

**How it showed.** `--check` said sound. An override of one inverter to 0 was confirmed, with exit 0, and the equipment was then written 5 and 0 kW in turn, ten times in 10 s.

**Found by** a tester (a model) who wrote none of the code, on `a956b64f`. Suggested rank: 2.

**Cause,** by reading. Entries are checked for a shared address only if both are `[[sunspec]]`.

**Fix.** Open.

**Test.** The story `two_entries_write_one_register_in_turn`, in `testbed/checks/bugs`.
