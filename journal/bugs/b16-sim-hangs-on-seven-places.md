# B16: `sim` spun for ever on a time with seven decimal places

**How it showed.** A fault or a request at 1.3333333 s never came due, and the simulation never went past it.

**Found by** a review.

**Cause.** The timeline kept nanoseconds, and the simulator's clock counts microseconds. It went to the microsecond before the event, found nothing due, and went there again.

**Fix.** The timeline rounds the start and the end of each event down to a microsecond.

**Cost.** None.

**Test.** `an_event_between_two_microseconds_comes_due_on_a_clock_that_counts_them`. The first case now ends.
