# Every new plan told the socket's clients that each unchanged setpoint was new

**How it showed.** Any change that gave a scope a new plan wrote each of its leased values again with `"new": true`: 100,110 times in one run. The judge let that off.

**Found by** the outside check.

**Cause.** A renewal carries no revision, so a new revision needs a write. The socket's driver called every write new. Modbus equipment was not affected, since it is written only if it does not hold the value.

**Fix.** Such a write has `"new": false` if the client holds that value under a lease that is still running. The judge no longer lets it off.

**Cost.** None.

**Test.** `a_value_that_a_new_revision_leaves_as_it_is_is_no_new_actuation`.
