# A SCADA stop takes effect after its off was confirmed

**How it showed.** The stop reached only a keeper that was cut off, and was answered "unknown". An off was confirmed at 7 s. The cut healed at 30 s, the inverter stopped, and later offs were refused.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 2.

**Cause,** by reading. The outstation confirms an off with nothing saved, though its own stop is in doubt. The keeper holds the stop past its deadline.

**Fix.** Not yet fixed.

**Test.** The story `stop_takes_effect_after_its_off_was_confirmed`, in `testbed/checks/bugs`.
