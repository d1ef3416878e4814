# A removed device kept its setpoint for a whole long lease

**Found by** the random search, and shrunk by a tester (a model) who wrote none of the code. One of its two forms had been listed as incurable.

**How it showed.** A deploy removed an inverter while its gateway was down. The gateway came back, and wrote nothing to it. Its setpoint stood until its own timer ended the lease.

**Cause.** An empty disk knew of no output or fail-safe. A sound one knew, but could not show that it was not old, and so left the lease to the device.

**Fix.** As the leader saves such a deploy, it reads the removed devices' fail-safes from the plan before, and logs them as memos in [their memory](../one-memory.md). The holder's permit has them until it lets go.
The holder goes by its own disk if that has as new a plan, since it then knows how states and schedules had bounded the value.
If it has not, and the keepers say that an override, a schedule or a state may have, it raises no limit that it reads back. My first form did, and so could have lifted a trip that the device's own timer would have kept.

I also weighed keeping the outputs in the holder's plan, which would need a new plan when it lets go, and having every gateway tell the keepers all its fail-safes, which is a row for each inverter.

**Cost.** A removal opens the slices of the gateways that it touches, and logs one more entry.

**Tests.** The scenario `a_removed_device_keeps_its_setpoint_when_its_gateway_loses_its_disk`, and `an_empty_disk_pays_what_the_keepers_say_is_owed_…`. `a_device_that_is_removed_while_its_gateway_loses_its_disk_is_failed_safe_at_once` and `…_restarts_is_failed_safe_at_once` were known issues.
