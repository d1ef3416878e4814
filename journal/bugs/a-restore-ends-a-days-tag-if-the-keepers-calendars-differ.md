# A restore ended a day's tag, since the keepers' calendars differed

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** The keepers' calendars were two days slow. A tag and an override were given for 24 h, and a backup was taken. Seconds later it was restored on new boards with the right time. The restore asked nothing, and both inverters went to full power. It warned afterwards that one row had ended, and said nothing of the override.

**Cause.** `recovery` in `crates/control/keeper/src/job/restoring.rs` takes the backup's age from two boards' calendars, the leader's then and the leader's now. `clock.rs` compares a calendar only with itself, and a save of a schedule takes the operator's as a witness.

**Fix.** `poletop backup` writes the operator's time into the file too, and lifetimes age from the later of the two.

That left the override, if the new keepers found it in the field before the restore arrived: `adopt` compared the old leader's date for its end with the new leader's calendar. Now [the operators' calendars bear on both](../two-calendars.md).

**Test.** The story `a_restore_ends_a_days_tag_if_the_keepers_calendars_differ`.
