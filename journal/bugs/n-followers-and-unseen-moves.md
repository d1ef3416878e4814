# Three more faults that the fixes of R2, B9 and R9 brought

**How it showed.** With every keeper well and only the leader's API out of the control room's reach, all SCADA values were invalid. An
inverter that was moved and moved back while the historian was down lost that time's energy. And after a rollback, its old gateway's lapse
was counted as time in fail-safe.

**Found by** a tester.

**Cause.** Only a leader could be current. The historian knew only the grid models that it had seen, and believed the newest about every
minute.

**Fix.** A follower asks its leader what is saved, and is current if it has that. A minute whose revision is known is judged by that
revision alone. If a deploy was missed, a device that its own gateway did not read is believed of any other.

**Cost.** Keepers have two more messages. In the hour before the historian finds that it missed a deploy, a stolen gateway can add a record
of a device that has none.

**Test.** `a_follower_that_hears_its_leader_is_current`,
`under_a_grid_that_the_historian_never_saw_a_device_that_its_own_gateway_lacks_may_be_behind_another` and
`a_gateway_that_gets_a_device_back_is_not_believed_about_the_time_without_it`. The three first cases say OK.
