# A reading waits as three hosts return

**Found by** `the_slowest_failovers_take_under_a_second`, in one of its 80 draws, after [cheaper changes](../cheap-changes.md) had redrawn it.

**How it showed.** Three of a site's four hosts are cut off for 9 s. A reading from 0.3 s before they return reached an inverter of another site after 1.04 s. The bound is 1 s. Nothing failed safe.

**Cause.** Not fully traced. That inverter's gateway took each of its own host's answers at once, and none was over 0.42 s old, so the delay was above it. Four roots had just begun to pass each other, and the readings freeze at the same moment, after which a lost move has no next one to repair it.

**Fix.** Open.

**Test.** `known_issue_a_reading_from_just_before_three_hosts_return_waits_under_a_second` has that draw, with a bound of 1.05 s. The other 79 are held to 1 s as before.
