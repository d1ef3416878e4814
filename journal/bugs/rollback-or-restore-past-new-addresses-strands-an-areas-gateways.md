# A rollback or restore to before new addresses strands an area's gateways

**How it showed.** An area's controllers were given new addresses. A later rollback asked nothing. A gateway that then restarted found no controller, and deploying the right addresses did not reach it.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 2.

**Cause,** by reading. Addresses go back with the grid model, unchecked. A gateway has its file's address and the newest that it was told, but not the last that worked.

**Fix.** Not yet fixed.

**Test.** The story `rollback_or_restore_past_new_addresses_strands_an_areas_gateways`, in `testbed/checks/bugs`.
