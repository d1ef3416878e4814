# A gateway's full disk was shown nowhere in the control room

**How it showed.** A trip could not be saved, and no `status`, `why` or alarm named the disk.

**Found by** a tester (a model) who wrote none of the code, on `42d31898`.

**Cause.** The daemon only logged and counted the error.

**Fix.** While its last save has failed, the gateway reports that for each device that it writes. `status` and `why` show it, and the historian raises an alarm.

**Test.** `a_gateway_that_cannot_write_to_its_disk_is_a_trouble_of_its_site` and `a_gateway_that_cannot_write_to_its_disk_is_an_alarm`.
