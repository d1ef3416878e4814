# A gateway took a value that lacked its own reading

Found by a tester (a model) who wrote none of the code, on real processes, as a part of row V3 of the list of a79917ef: the very bus that read 1.08 pu was given full power.

**Cause.** An answer says when it has none of the receiver's readings. The gateway then ran its rules as if it had read nothing, though it knew better.

**Fix.** While it has an `optional` reading that the answer lacks, a command that could depend on a missing one can only confirm the last whole one. Any other counts as a fail-safe,
as it does for a site that is known to live (`lacks_own_reading`).

**Test.** `a_gateway_that_cannot_send_takes_no_count_that_lacks_its_own_reading`.

**Cost.** A gateway that can hear and cannot send fails safe at the first change of such a value.
