# An old disk's permit let a gateway write to another's device

**How it showed.** Row O11 of the list of a79917ef, from seed 79001160. A device moved back to a gateway that had been idle since a start on an old disk. That wrote its fail-safe while the other gateway still had the device.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** A gateway with nothing to write asks for no permit, so its disk's list of devices stood, long after the start's silence had ended.

**Fix.** When such a gateway gets work, it gives the leader as long as a start does. Meanwhile it writes only to a device that shows no setpoint.

**Tests.** The story `old_permit_writes_over_another_gateway`.

**Cost.** With no leader, that fail-safe comes 2 s later.
