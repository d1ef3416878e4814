# Under a long lease, a witness whose clock had stood still too let a setpoint outlast its readings

**How it showed.** Seed 305100322 broke promise 2 by 49 ms. A scenario that was written from it broke it by 0.6 to 0.8 s in 12 draws of 12. Every controller is paused with its clock for 0.8 s while every gateway is down, and one gateway stays dead.

**Cause.** A host dates a frame for a gateway by what that gateway's clock has shown since the frame was made. A gateway that has restarted can show nothing so old. Under a long lease the host then [goes by witnesses](../declared-leases.md):
any two peers that it has known for long enough. Those could be controllers, which had lost the same time. So the dead gateway's last frame passed for younger than it was, by the whole pause.

**Fix.** For a gateway, only another gateway is a witness. With none, the host asks for younger readings, as it does under the usual lease. Between controllers any witness still counts, since the last hop adds whatever was missed.

**Test.** `no_lease_outlasts_its_readings_when_every_controllers_clock_has_stood_still…`. The scenario broke no promise in 24 draws afterwards.
