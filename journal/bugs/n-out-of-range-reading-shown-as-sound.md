# A reading that was out of its range was shown as sound

**How it showed.** A required sensor broke and read 0. Control failed safe, but SCADA served the rest of the peak as valid, an alarm
cleared, `sites` counted no missing reading, and `why` could not explain the fail-safe.

**Found by** a tester.

**Cause.** Nothing in `inspect` applied the ranges.

**Fix.** Every answer gets its readings through one function, which drops them as the program does. The historian also names such a reading
as the cause of a fail-safe.

**Cost.** `watch` no longer shows what a broken sensor reads. The history still has it.

**Test.** `a_required_reading_that_is_out_of_its_range_is_missing_in_every_answer`. The first case says OK.
