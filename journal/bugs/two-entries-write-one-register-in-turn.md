# Two `[[modbus]]` entries with one address write its register in turn

**How it showed.** `--check` said sound. An override of one inverter to 0 was confirmed, with exit 0, and the equipment was then written 5 and 0 kW in turn, ten times in 10 s.

**Found by** a tester (a model) who wrote none of the code, on `a956b64f`. Suggested rank: 2.

**Cause,** by reading. Entries are checked for a shared address only if both are `[[sunspec]]`.

**Fix.** Two entries of one unit are refused if their outputs overlap. Rows of different tables may still share a map, since an output is of one table.

**Tests.** `two_entries_may_not_write_one_register`, and the story `two_entries_write_one_register_in_turn`, in `testbed/checks/bugs`.

**Cost.** Such a `gateway.toml` no longer starts. A host that has two names is not found, since a check looks up no address.
