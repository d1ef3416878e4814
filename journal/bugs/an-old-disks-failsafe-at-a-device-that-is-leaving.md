# An old disk's fail-safe followed a later one, at a device that was leaving

**Found by** the search, in seed 20000053, which failed in the same way under two planted bugs. It is a remnant of row O11.

**How it showed.** An inverter was moved while its gateway was down. The gateway came back with an old disk, had the newest assignment and a permit, and wrote the first revision's fail-safe over the second's before it let go.

**Cause.** A debt from the disk is paid only if the device may still have that lease. But this path forgot the debt just before it wrote, so the write no longer looked like one.

**Fix.** It forgets the debt afterwards.

**Test.** `an_old_disks_failsafe_does_not_follow_a_later_one_at_a_device_that_is_leaving`. **Cost.** None.
