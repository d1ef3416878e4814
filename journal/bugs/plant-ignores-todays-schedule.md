# `poletop plant` did not live on today's date

**How it showed.** A schedule for the present hour was saved and delivered, and did nothing. This is part of row H10.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`.

**Cause.** Its gateways had the calendar of a scenario, which begins on a fixed day.

**Fix.** By itself, the plant begins at the machine's time.

**Test.** The story `plant_ignores_todays_schedule`, in `testbed/checks/bugs`.
