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

## A gateway's disk can be old too

The roll call first believed every inventory. With the first gateway's disk from before the move, it claimed the device, and had it at once while the second was cut off and writing.

| option | |
| --- | --- |
| Believe a disk unless some slice shows that changes were lost | Restored slices replace that evidence, and it may all be behind the same cut. |
| Put the revision of the last move in every slice | The same, and only the slices that changed since would have it. |
| **Believe only memory** | A gateway that has run since its last permit would itself have let go. One that has restarted is treated as if its disk were old, as a keeper is. |

Such a gateway's claims are *deferred* until all have answered, and the claim with the latest permit then counts. It gets no permit meanwhile, since an empty one would make it drop its `kept` states.
The cost falls on a restore that comes with a blackout: one dark gateway keeps all that restarted at their fail-safes. An administrator is at work then in any case, so an alarm offers `poletop release --absent`.

## What no design can do

Take two histories. In one, the device moved from A to B, every disk that can be reached went back to before that, and B is cut off. In the other nothing moved, the same nodes only restarted, and B is off or does not exist.
Every node that can be reached has the same disk and hears the same packets in both, so it does the same in both. If A ever gets its device in the second, there are two writers in the first.

Waiting for B tells them apart, and we now do wherever a loss is known and B has work. Two cases are left. If nothing that can be reached shows the loss, the second history is an ordinary power cut, after which one dead gateway
must not stop the grid. And if the backup lacks B, there is nobody to wait for: no restarted gateway could ever go on without a person. Either ends when B is heard.

A stolen gateway can claim a device that is not yet accounted for. That holds the
device at its fail-safe, under the thief's name in `status`, until the gateway is revoked.

**Tests.** `keeper/tests/cluster/roll_call.rs`.
