# The history hides an override behind a fail-safe

**How it showed.** The stop held an inverter at 0 while its fail-safe was 2 kW. `why --at` blamed only a dead sensor.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** A gateway counts time as overridden only if the value's source is a rule.

**Not fixed.** The story `history_hides_an_override_behind_a_failsafe` shows it.
