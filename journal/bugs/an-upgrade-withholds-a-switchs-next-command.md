# An upgrade withholds a switch's next command

Found by a tester (a model) who wrote none of the code.

**How it showed.** A cluster of release 0.6.0 was stopped cleanly and upgraded, with every disk kept. The next command to a switch that cannot be read back, to open at 1.1 pu, was withheld with an alarm, though it differed from the last and began long after the start. Later restarts withheld nothing.

**Cause.** That release's hosts kept no record on disk, so `knew_of_a_command` is false and `record_commands` (`crates/edge/gateway/src/sent.rs`) sets `is_unproved`. Nothing clears that before the next command (`Held::give` in `outputs/held.rs`), though the rules have given none since the start.

**Fix.** The start that migrates a gateway's file trusts its record of commands, as the release that wrote it did. A host or a keeper that has a later record still overrules it. That start stamps each record anew, so hosts can vouch for the next.

**Cost.** If an old disk of 0.6.0 is put back at that very start, and no host or keeper has a later record, a command can be repeated, as under 0.6.0. A gateway that restarts again before it has been permitted to write still withholds the command.

**Story.** [`an_upgrade_withholds_a_switchs_next_command`](../../testbed/checks/bugs/tests/upkeep/an_upgrade_withholds_a_switchs_next_command.py)
