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

**An empty disk among sound hosts.** The outside check killed every keeper, and restarted a tenth of the gateways with empty disks. Their devices had no fail-safe until the keepers were back.
A gateway that has a permit now gives each host a *claim*: a digest of its devices, and the revision of its newest plan. A later start takes that for its disk, if at least two hosts remember and all those agree, and the
assignment has just those devices under a plan that is no older. The claim rides on the very check-in that says that a device has been let go of, so the host that passed that word on knows.

That costs one more check-in with each host after a start, and one after a change of plan, where it mostly takes the place of a reminder. Check-ins and receipts are about a dozen bytes longer. An empty disk now shares the risk of an old one, if every host that
answers has missed both a move and the gateway's word of it: `known_issue_e10_a_start_with_an_empty_disk_among_hosts_that_have_all_missed_a_move_writes_nothing`. At first one host's word was enough, and a tester showed that one pole which had been cut off then caused such a write. A stolen host can withhold or spoil a claim, which leaves things as they were. It cannot make one up alone.
No version is affected, since such a write has none. The tests are `a_start_with_an_empty_disk_and_no_leader_writes…` in the gateway.

**Open.** What is left is equipment that shows some setpoint, or cannot say, and there promises 2 and 4 conflict. Take two runs. In one, the device is still this gateway's, and has the
setpoint of its last start. In the other, it has since been moved, and its new gateway has written the same value. Give the gateway the same disk in both, and let it reach no leader, and
only hosts with the same slice. Then all that it can read, from disk, network and registers, is the same, so it does the same. Promise 2 demands the fail-safe in the first run, and
promise 4 forbids it in the second. Only equipment that remembers revisions can keep both, as a client of the socket does.

So a gateway chooses by which run is likelier. If its disk or its hosts name the device it writes, and if not it does not, since a new gateway also has an empty disk while its device is held.
`known_issue_e10_a_start_with_a_disk_from_before_a_move_and_no_leader_writes_nothing` and `known_issue_e10_a_start_with_an_empty_disk_no_leader_and_hosts_that_have_restarted_writes_the_failsafe` are expected to fail.
Seed 26011952 has another form of the first. A gateway's disk was from before its device was moved away, and it reached a host with a plan that moves it back. So it seemed to have had the device all along, and wrote
one fail-safe before the holder had let go. That too is just what a sound disk would show.

**Tried: claims on the hosts' disks.** Each host stored its claims whenever one changed, and read them at its start. In the simulator a gateway with an empty disk and no leader then wrote its fail-safes after its hosts had restarted too.
But when two of those hosts were restored from before a move, it wrote them after the new gateway, which it does not today. So the change was not kept, since it made two writers where there had been one.
`an_old_gateway_with_an_empty_disk_writes_nothing_among_hosts_that_are_restored_from_before_a_move` fails with it, and passes without. Deriving the claim from the stored slices would be worse, since a slice also names a device that is still held.
No record on a disk can do better. A disk from before the move is, byte for byte, the sound disk of a run with no move, and any disks but one keeper's may be old at once. A claim in memory at least cannot be restored.

**Test.** `a_start_with_no_permit_writes_the_failsafe_once_with_no_version` in the gateway, and two tests of `an_unnumbered_failsafe` in the drivers.
The first case now passes. The later fix has `with_no_permit_an_inverter_gets_its_failsafe_whenever…` in the drivers, and
`a_start_with_an_empty_disk_and_no_leader_has_a_vacant_device…` in the gateway.
