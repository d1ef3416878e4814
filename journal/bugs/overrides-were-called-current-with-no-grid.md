# Overrides were called current though the grid could not be read

**How it showed.** Row A9 of the list of a79917ef, by reading. It takes a stored deploy that this build cannot read.

**Found by** a reader (a model) who wrote none of the code.

**Cause.** The job that finds new devices reported none, so permits went out for devices that an override may have covered.

**Fix.** The overrides stay outdated until the next deploy, and the leader raises an alarm.

**Tests.** `a_grid_that_cannot_be_read_is_not_taken_to_bring_no_devices`.

**Cost.** No gateway gets a permit meanwhile.
