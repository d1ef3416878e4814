# E17: silent units on a line held up a healthy one's fail-safe

**How it showed.** Beside four silent units, an inverter had its fail-safe seconds after its lease had ended.

**Found by** a review.

**Cause.** The line was taken in order of arrival, and each silent unit held it for its timeout.

**Fix.** A unit with a fail-safe to write goes first, and one that answers goes before one that does not. While one waits, a
request is given up once it has taken 100 ms, or twice what its unit usually takes.

**Cost.** A neighbour that is unusually slow at that moment loses one poll. Silent units still slow the polls of the others.

**Test.** `silent_units_on_a_line_do_not_hold_up_a_failsafe`. The first case now passes.
