# An old disk's fail-safe followed a later one, at a device that was leaving

**Found by** the search, in seed 20000053, which failed in the same way under two planted bugs. It is a remnant of row O11.

**How it showed.** An inverter was moved while its gateway was down. The gateway came back with an old disk, had the newest assignment and a permit, and wrote the first revision's fail-safe over the second's before it let go.

**Cause.** A debt from the disk is paid only if the device may still have that lease. But this path forgot the debt just before it wrote, so the write no longer looked like one.

Seeds 118000145 and 50000222 then showed a second cause. If the permit took the device away while the assignment still leased it, the disk's fail-safe was written in place of the assignment's: 2.5 kW for 7.6.

**Fix.** It forgets the debt afterwards, and writes the assignment's fail-safe if there is one.

**Left.** In seed 70000180 an override comes to such a gateway before its permit. It writes the bound, which the device had already, under the disk's revision. That is [a known issue](an-old-disks-failsafe-outlived-later-plans.md). Seed 118000126 once failed `order` after a full disk, and was not traced before timing moved.

**Test.** `an_old_disks_failsafe_does_not_follow_a_later_one_at_a_device_that_is_leaving`. **Cost.** None.
