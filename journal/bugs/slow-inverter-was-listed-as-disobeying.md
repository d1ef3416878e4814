# A slow inverter that obeyed was listed as disobeying

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** An inverter behind a logger that measures every few minutes obeyed a cap at once, and `status` called it `DISOBEYS` 30 s later.

**Cause.** The 30 s were counted by the clock, so one old power was held against the new limit for as long as it stood.

**Fix.** They are counted to the last measurement: the reading's own time, or the device's last sign of life if that is earlier.

**Test.** `a_power_that_has_not_been_measured_again_is_not_blamed`, and the story `a_slow_inverter_that_obeys_is_listed_as_disobeying`.

**Cost.** A slow device that does disobey is listed at its first report that comes 30 s after the limit.
