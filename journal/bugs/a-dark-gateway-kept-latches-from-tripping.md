# A dark gateway kept latches from tripping

**Found by** a tester (a model) who wrote none of the code, in [the fix of row G1](a-short-outage-lifted-a-cut-under-a-long-lease.md). No release had it.

**How it showed.** Under `lease 3 min` one gateway was dark, and a deploy moved a threshold. A healthy bus then went over its voltage. No latch tripped and no switch opened, and the inverters kept full power by rule.
A cap that was put beside a dark gateway also took 4 s.

**Cause.** The new plan lacked that gateway as one that lives, for two thirds of the lease. Only a leased output with a `take` could move on such answers, and only at the plan's deadline.

**Fix.** Under a long lease a state or a `hold` output is denied [only the command that came with the loss](../one-budget-of-time.md#trips-while-a-gateway-counts-as-alive). A value that tightens waits for no deadline.

**Cost.** A latch can be reset on news though the dark gateway's last reading would have held it, as in release 0.6.0.

**Tests.** `a_deploy_beside_a_dark_gateway_keeps_no_latch_from_tripping`, `a_state_is_denied_only_the_command_that_came_with_the_loss_of_a_living_gateway`, `a_cap_that_is_put_is_in_force_within_two_seconds_though_a_gateway_is_dark`,
and the story `a_deploy_beside_a_dark_gateway_keeps_latches_from_tripping`.

The simulated tests showed three more faults of that fix, each now cured. A standby that was needed too late for calls of its own called a dead gateway alive, and its frame undid the first host's.
A gateway that was too far for any lease waited for witnesses. And an overload did not end, in one draw, while hosts pinged their witnesses and answered without late frames. That last was not traced: the test passed once both were stopped in a queue.
