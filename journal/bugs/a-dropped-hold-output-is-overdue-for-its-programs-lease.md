# A dropped `hold` output is overdue for its program's lease

**Found by** a tester (a model) who wrote none of the code, with [the check `teams`](../drawn-teams.md). Suggested rank: 3.

**How it showed.** A limited key's program with a lease of 60 s dropped a `hold` output of each bus. Every inverter followed the new revision, but `status` said that it was not in force at any site, and counted the buses as outdated, though such an output has no lease. That had ended after 71 s. It did not show with a lease of 2 s.

**Cause.** Not traced.

**Fix.** Open.

**Test.** The story `a_dropped_hold_output_is_overdue_for_its_programs_lease`, in `testbed/checks/bugs`.
