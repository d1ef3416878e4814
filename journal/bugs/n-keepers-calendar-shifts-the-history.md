# A keeper whose calendar was up to 10 s ahead shifted all of the history by as much

**How it showed.** The keepers' calendars were 8 s ahead. Asked about the middle of a cut of 6 s, `why --at` said that the inverter had been free.

**Found by** a tester.

**Cause.** The historian's questions tell the gateways the time. A keeper took any small lead of its own calendar for the time that the question had waited.

**Fix.** The keeper adds only the time since the question arrived, and the historian's client dates each attempt afresh.

**Cost.** None.

**Test.** `the_gateways_are_told_the_callers_time_whatever_the_keepers_calendar_says`. The tester's case now passes.
