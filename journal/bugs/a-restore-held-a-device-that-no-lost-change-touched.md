# A restore held a device that no lost change had touched

**How it showed.** An inverter was added while its gateway was off. After a restore of a backup with every change, it was held until an administrator released it.

**Found by** a tester (a model) who wrote none of the code, on `d05bacee`.

**Cause.** The empty keepers noticed the loss first, and called a roll in which they knew of no permit. The restore's roll call carried that on. So every gateway's permit counted as a lost one, which had taken away whatever it lacked.

**Fix.** A backup whose history the keepers lacked accounts for its own permits, unless it was taken during a roll call.

**Test.** `a_device_that_its_gateway_had_yet_to_be_permitted_at_the_backup_needs_no_release`. **Cost.** None.
