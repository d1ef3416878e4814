# A gateway with an old or empty disk wrote a fail-safe above an override or an envelope

A tester (a model) who wrote none of the code found it. With a disk from before a crew's override, it sent its fail-safe of 1 kW to a client of the socket that held 0. With an empty disk and a slow link, it wrote the plan's fail-safe above an envelope of 0, three seconds after its start.

**Cause.** A start must end any lease that the last one left, and did so by writing its own idea of the fail-safe. Only a value that was read back could withhold that. And once its wait for rows was over, a gateway wrote as if it had them, though it knew that it did not.

**Fix.** Until it has its permit and its rows, a gateway only ends leases. A Modbus device that is read back is only lowered. A client of the socket [that knows it](a-driver-written-for-the-last-release-gets-no-failsafe-after-a-reboot.md) is sent `ended`, and applies the fail-safe that it last had. It is still sent a write if that is read to tighten, is a limit of 0, or is what an override or a schedule on the disk calls for.

**Cost.** Modbus equipment that cannot be read back still gets the old disk's fail-safe. So does a client that does not obey `ended`, or whose old disk has an envelope for the same output.

**Test.** The stories `an_old_disks_failsafe_undoes_an_override_on_the_socket` and `an_empty_disk_writes_a_failsafe_above_its_envelope`, and `a_gateway_that_may_be_out_of_date_only_ends_a_lease_until_it_can_see_that_it_tightens`.
