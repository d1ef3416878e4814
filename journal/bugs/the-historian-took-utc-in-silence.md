# The historian took UTC in silence

**Found by** a tester (a model) who wrote none of the code. It is part of row I1 of the list of `a79917ef`.

**How it showed.** On a machine whose zone file is a copy, daily totals and `why --at` were hours from what the operator meant.

**Cause.** Such a zone has no name, and the file `timezone` holds one. It was given `UTC`, for good.

**Fix.** A first start is refused until that file is written, unless the machine keeps UTC.

**Tests.** The story `historian_zone_falls_to_utc`. **Cost.** None.
