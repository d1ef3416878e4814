# A withdrawal that a gateway lacks is not named

**How it showed.** A device's only row was withdrawn while its area was cut off. It went on at that row's value, and neither `schedule` nor `status` named it.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** `SavedSchedules::list` counts only the devices that still have rows.

**Fix.** Every device of the schedule's table is awaited until its gateway has its booklet, whether or not it has rows now. A declared schedule with no rows is listed while any are. `--clear` waits and names them, as a save does.

Remembering whose rows were withdrawn would name fewer. In memory that is lost at a restart, just when it matters, and on disk it needs a new format.

**Tests.** `a_device_whose_rows_were_withdrawn_is_awaited_until_its_gateway_has_heard`, and the story `withdrawal_that_a_gateway_lacks_is_not_named`.

**Cost.** `schedule` and `status` name a silent gateway's devices even if they never had a row.

**A tester of this fix** (a model) found that each save then waited 8 s for such a gateway, and said that it lacked the rows. Those devices now have a sentence of their own, and only a save that withdraws something waits for them.
The story checks that too.
