# `probe --try-limit` passes an inverter that ignores its limit

**How it showed.** After 33 s under a limit of 0.5 kW it printed "and then made 4 kW" and "setpoints ok", and exited with 0.

**Found by** a tester (a model) who wrote none of the code, on `a956b64f`. Suggested rank: 2.

**Cause,** by reading. The verdict never compares the trial's power with its limit, as a gateway does.

**Fix.** The trial uses the gateway's own `Witness`. It goes on while the power is over the limit, and fails once no ramp can explain that.

**Tests.** `an_inverter_that_shows_its_limit_and_does_not_come_down_fails_its_trial`, and the story `probe_passes_an_inverter_that_ignores_its_limit`, in `testbed/checks/bugs`.

**Cost.** A trial of an inverter that is slow to come down lasts up to 30 s.
