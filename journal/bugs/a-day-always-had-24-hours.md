# A day always had 24 hours

**Found by** a tester (a model) who wrote none of the code. It is part of row I3 of the list of `a79917ef`.

**How it showed.** With `--each 1d`, devices had no row for an hour when the clocks went back, and in spring the file was refused for an overlap.

**Cause.** The span was kept as seconds.

**Fix.** It keeps its units, and days are added in the zone.

**Tests.** `a_day_is_as_long_as_its_zone_makes_it`, and the story `schedule_each_day_over_clock_change`. **Cost.** None.
