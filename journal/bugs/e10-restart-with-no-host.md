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

**Open.** With no leader, a gateway that starts with an empty disk writes no fail-safe: its host may have a slice from before a move, and it would
then be a second writer. And equipment that reboots after the one write forgets it. What is left to try is to write whenever a poll finds no limit
in force at all, which no other gateway would leave so. `known_issue_e10_a_start_with_an_empty_disk_and_no_leader_writes_the_failsafe` is expected to fail.

**Test.** `a_start_with_no_permit_writes_the_failsafe_once_with_no_version` in the gateway, and two tests of `an_unnumbered_failsafe` in the drivers.
The first case now passes.
