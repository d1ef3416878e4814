# An under-voltage alarm clears when its meter stops giving `lowest_pu`

**How it showed.** A socket client gave `pu` 1.0 and `lowest_pu` 0.9, and then only `pu`. The alarm was logged as cleared. It stays if the program declares that column.

**Found by** a tester (a model) who wrote none of the code, on `a956b64f`. Suggested rank: 2.

**Cause,** by reading. Lost readings are noted by input and device, and not by column.

**Fix.** The historian counts the buses of each feeder that tell their lowest phase. If that count falls after an alarm was raised, the alarm stays until it is back, or a bus has left the grid model.

**Weighed and left.** Noting each bus's columns would not do, since a bus at which all is well is only summed. The count needs no change to the hosts, which already count the values that are under a rating.

**Cost.** A few bytes in each host's sums. If a meter is replaced during such an alarm by one with no `lowest_pu`, the alarm stays.

**Test.** `an_under_voltage_stays_while_its_phase_is_not_read`, and the story `under_voltage_clears_when_its_phase_is_no_longer_read`, in `testbed/checks/bugs`.
