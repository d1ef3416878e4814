# A restore that moved a device lifted its override

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Only a dark gateway still had a crew's override when a restore moved its inverter away. When the link returned, the new gateway wrote 100 kW for over a second.

**Cause.** The holder let go at once, and offered its overrides upwards only later.

**Fix.** With its word that it has let go, a holder names the overrides that it has for those devices. The leader frees them only once it has saved each, or its lift.

**Test.** The story `restore_that_moves_a_device_lifts_its_override`. **Cost.** Such a device stays in fail-safe for a few seconds more.
