# `status` did not count the devices that lacked a schedule or a stop

**How it showed.** A schedule and a stop were saved while a gateway was paused. `status` listed the stop, and did not say that an inverter had neither.

**Found by** reading `status` against each kind of change.

**Cause.** It compared only the revisions of slices, and neither is in one.

**Fix.** It also asks what `schedule` and `overrides NAME` do, and has a line `LACKING` for each, with the cause. That covers every stop, and the eight overrides that it lists.

**Test.** The story `status_does_not_count_a_lacking_schedule_or_stop`. **Cost.** While an override is in force, `status` asks its gateways, and waits up to 2 s.
