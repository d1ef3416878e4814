# After a restore, a device that had moved since the backup had two writers

**How it showed.** Back up, move `f1i1` from one gateway to another, lose every keeper's disk, and restore. The restored keepers gave the first gateway
a permit for it while the second still had one.

**The kind.** Holds are made by comparing two grid models, so they rest on the ledger's knowing who has each device. Any loss of log breaks that:
a restore, old disks at all the keepers, or a log that is set aside. A device that was added after the backup, and is then added again elsewhere, is another case.

| option | |
| --- | --- |
| Withhold every device until every gateway has spoken | One dead gateway stops the grid. It also misses a gateway that the backup's model lacks. |
| Take the lost plan from the controllers' slices | A slice says who should have a device, and not who has it. Its controllers may be off too. |
| Wait for some time | A paused gateway outlasts any wait. |
| Send a gateway's devices with every request | A signature and a certificate more in each request of every blackout, for something that may never happen. |
| **A roll call: after a loss, a permit names only a device that some gateway has accounted for** | Gateways already keep their last permit's devices on disk. One that has its own waits for nobody, at the cost of one more round trip. |

A gateway that is summoned adds a signed inventory to its request. It gets no permit before that is logged, since a permit would overwrite the only record.
If it has a device that is not its own, it becomes the holder, and the ordinary move follows, with its `kept` states and commands.

A device that nobody accounts for is of two kinds. If its own gateway has a permit from after the backup that lacks it, it was taken away, perhaps to a gateway
that the keepers have never heard of. Only that gateway or `poletop release` frees it. A device that was simply removed looks the same, so it needs a release
too. Otherwise its gateway knows nothing, and it is free once all gateways have answered.

**A wrong guess.** "All gateways" was at first those of the grid model. But any row with an id could be a device, so every line and controller counted as one,
and the roll call could never end. It is now those that have work in the plan.

Nor does a backup always know of every permit before it. One that was taken during a roll call was restored, the absent gateway's claim was ignored as old, and a tripped latch
was lifted with no hand-over. A roll call now carries on any that is unfinished. The cost is that a device which was between two gateways at that backup needs a release.

**Limits.** The gateways' disks are the only record left. So there can still be two writers if the first gateway's disk is also from before the move, or if it is empty
and the second gateway has no work in the restored plan. Either ends when the second gateway is heard. A stolen gateway can claim a device that is not yet accounted for. That holds the
device at its fail-safe, under the thief's name in `status`, until the gateway is revoked.

**Tests.** `keeper/tests/cluster/roll_call.rs`.
