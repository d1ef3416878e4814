# An inverter that could not be written was said to be in fail-safe

**How it showed.** An inverter was added to the grid model, and its gateway had no driver for it. It ran at 8 kW. `status`, an alarm and `why --at` all said that it was at its fail-safe of 2.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. It is part of row H3.

**Cause.** Each took "not under the rules' control" for "at its fail-safe".

**Fix.** Outputs that cannot be written are counted apart in `status`, `sites`, the console, the metrics and the history, and have an alarm of their own.

**Cost.** A script that watched only the count of fail-safes must watch this one too.

**Test.** `low_voltage_failsafes_and_an_inverter_that_ignores_its_limit_are_found`, and the story `unwritten_called_failsafe`.
