# E10: a gateway that restarted with no host never wrote the fail-safe

**How it showed.** After a power cut from which only the gateways came back, an inverter with no timer kept its last setpoint, and one with model
123's timer went to full power.

**Found by** a review.

**Cause.** Every write needed a version, and no version could be chosen without a host.

**Fix.** When the silence after a start ends, an output that cannot be written yet is set once to its fail-safe, with no version, if the permit on the
disk names its device. The driver does not keep it in force. A gateway whose disk is from before a move cannot be told from one whose disk is sound,
so it writes one fail-safe after the new gateway, if it reaches neither the leader nor a newer slice. Only the device can tell: a Modbus driver that
reads back puts it right, and a client of the socket ignores it by its revision.

**Cost.** On the socket this is a `lapse` with the version 0, the one write whose version falls.

**Since.** A SunSpec inverter that has shown no setpoint for a second is now written its fail-safe, with any disk, for as long as there is no permit. No other gateway
would leave it so. That covers an inverter that reboots, and model 123 after its timer has ended. Model 704 reverts to the fail-safe by itself.

**Open.** What is left is equipment that shows some setpoint, or cannot say, and there promises 2 and 4 conflict. Take two runs. In one, the device is still this gateway's, and has the
setpoint of its last start. In the other, it has since been moved, and its new gateway has written the same value. Give the gateway the same disk in both, and let it reach no leader, and
only hosts with the same slice. Then all that it can read, from disk, network and registers, is the same, so it does the same. Promise 2 demands the fail-safe in the first run, and
promise 4 forbids it in the second. Only equipment that remembers revisions can keep both, as a client of the socket does.

So a gateway chooses by which run is likelier. If its disk names the device it writes, and if not it does not, since a new gateway also has an empty disk while its device is held.
`known_issue_e10_a_start_with_a_disk_from_before_a_move_and_no_leader_writes_nothing` and `known_issue_e10_a_start_with_an_empty_disk_and_no_leader_writes_the_failsafe` are expected to fail.

The second can be narrowed, since what a gateway can read can be added to. Once it has a permit it could give its hosts a digest of its plans' revisions and its devices, and a start with an empty disk could take
that for its disk. Only a gateway whose hosts had all restarted too would then be left. That was written, and the second test passed with it. It is not in yet: its extra check-ins moved the timing of every
simulation, and four tests of failover then failed. Leaving the first digest to the next routine check-in passed those four, but not that test. [The patch](../unlanded/e10-hosts-remember-devices.patch) is kept.

**Test.** `a_start_with_no_permit_writes_the_failsafe_once_with_no_version` in the gateway, and two tests of `an_unnumbered_failsafe` in the drivers.
The first case now passes. The later fix has `with_no_permit_an_inverter_gets_its_failsafe_whenever…` in the drivers, and
`a_start_with_an_empty_disk_and_no_leader_has_a_vacant_device…` in the gateway.
