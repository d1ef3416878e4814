# An under-voltage alarm clears when its meter stops giving `lowest_pu`

**How it showed.** A socket client gave `pu` 1.0 and `lowest_pu` 0.9, and then only `pu`. The alarm was logged as cleared. It stays if the program declares that column.

**Found by** a tester (a model) who wrote none of the code, on `a956b64f`. Suggested rank: 2.

**Cause,** by reading. Lost readings are noted by input and device, and not by column.

**Fix.** Open.

**Test.** The story `under_voltage_clears_when_its_phase_is_no_longer_read`, in `testbed/checks/bugs`.
