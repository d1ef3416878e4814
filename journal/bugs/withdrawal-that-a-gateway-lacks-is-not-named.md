# A withdrawal that a gateway lacks is not named

**How it showed.** A device's only row was withdrawn while its area was cut off. It went on at that row's value, and neither `schedule` nor `status` named it.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** `SavedSchedules::list` counts only the devices that still have rows.

**Not fixed.** The story `withdrawal_that_a_gateway_lacks_is_not_named` shows it.
