# A fail-safe went out under a plan that its own turn had replaced

**Found by** the fault search, in seed 300881020.

**How it showed.** A gateway with an old disk was paused. On resuming it read a stop, the plan of revision 8, a permit and the plan of revision 15, all in one turn. Its driver got a fail-safe with no version under revision 8, after the device had had revision 11, and then one under 15.
Both were 0 in this run. With another fail-safe the device would have had the old plan's for a moment.

**Cause.** A change of bounds writes as soon as its datagram is read, and the driver is handed that only at the end of the turn. The judge excuses an old disk only while it has not been told better, and by then it had.

**Fix.** As the driver takes an unnumbered fail-safe, that is dropped if a later plan's write is behind it. If the newest plan has the same value, it gets that revision (`Outputs::bring_up_to_date`).

**Cost.** One look-up for each unnumbered write.

**Test.** `a_failsafe_that_a_later_plan_overtakes_before_the_driver_has_it_is_not_written_under_the_earlier`.
