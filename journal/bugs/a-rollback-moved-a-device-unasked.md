# A rollback moved a device unasked

**Found by** a tester (a model) who wrote none of the code. It is part of row A6 of the list of `a79917ef`.

**How it showed.** The preview said that no setpoint would move. The inverter was then behind a gateway that no longer had its address, and no stop reached it.

**Cause.** The preview compares setpoints, and reads each device where it is now.

**Fix.** Every preview names the devices that change gateway, and a rollback that has any asks.

**Tests.** The story `rollback_strands_moved_inverter`. **Cost.** None.
