# A revocation after a restore puts a schedule's replaced rows back

**How it showed.** Gateways followed a lost save of 2 kW, as they should until the next. Revoking an unused gateway put the backup's 9 kW back.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 2.

**Cause,** by reading. An edition of the schedules compares its count of revocations first.

**Fix.** Not yet fixed.

**Test.** The story `revocation_after_a_restore_puts_back_replaced_schedule_rows`, in `testbed/checks/bugs`.
