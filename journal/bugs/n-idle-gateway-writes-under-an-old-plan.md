# A gateway that had been left with no work wrote the fail-safe of a plan that was long gone

**How it showed.** In seed 26007762 a deploy left a gateway with no duties. It restarted with a sound disk while there was no leader, and wrote a fail-safe of revision 1 to a device that had last had one of revision 4. That breaks promise 4.

**Found by** the fault search.

**Cause.** Such a gateway keeps no assignment on its disk, so it takes any, and a controller still had the first. Its permit still named the device, which allows a start [one fail-safe with no version](e10-restart-with-no-host.md).

**Fix.** A start that finds no assignment on its disk forgets the devices of its last permit, unless it owes them a fail-safe or has a `kept` row of theirs to hand over. It can have left no setpoint at the others.

**Cost.** If a later plan gives it work again, and it restarts before it has that, it writes no fail-safe until it has a permit, as a new gateway does. One that crashed in the second after it lost its work still has the old risk.

**Test.** `a_gateway_that_had_no_work_writes_nothing_under_an_old_plan_that_a_host_still_has`.

## Again, in two more ways

Seed 21201083 showed the same write with twins, in 16 of 36 draws. Two controllers had come back with old disks. Either hosts vouched for the gateway by a claim from before it was idle, or a new permit gave it the device again while
it still had their old assignment. Each allowed a fail-safe with no version.

A start whose disk shows that it was left with no work now takes no host's word, and counts every device of a permit as gained. Mending only the first way left 9 of 24 draws failing. With both, none of the 36 does.

## Again, with a lease still owed

In seed 51301648 a gateway was killed half a second after it was left with no work, so its disk still listed a lease of revision 3. That kept its right to write a fail-safe to the device. A host with an old disk then gave it
the assignment of revision 1, and it wrote that plan's. A gateway with no assignment now takes none that is older than a lease which it owes or has made good.
The test is `a_gateway_that_restarts_just_after_it_is_dropped_takes_no_plan_older_than_its_last_write`. The seed itself had stopped failing, by luck, before the fix.

Keeping the revision of its dismissal on the disk would cover both cases by one rule. That changes a stored format, and was not tried.
