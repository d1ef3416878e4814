# E17: silent units on a line held up a healthy one's fail-safe

**How it showed.** Beside four silent units, an inverter had its fail-safe seconds after its lease had ended.

**Found by** a review.

**Cause.** The line was taken in order of arrival, and each silent unit held it for its timeout.

**Fix.** A unit with a fail-safe to write goes first, and one that answers goes before one that does not. While one waits, a
request is given up once it has taken 100 ms, or twice what its unit usually takes.

**Cost.** A neighbour that is unusually slow at that moment loses one poll. Silent units still slow the polls of the others.

**Test.** `silent_units_on_a_line_do_not_hold_up_a_failsafe`. The first case now passes.

**Since.** A tester found two faults in that. Slow writes were judged by the time of quick reads, so fail-safes cut each other
short; and a `hold` command that was cut short was sent twice. Reads and writes are now timed apart, an urgent turn gives way only
to a unit that is answering, and a `hold` command is never cut short. A silent unit with such a command can therefore hold a
fail-safe up for one timeout. The tests are `quick_reads_do_not_make_a_slow_write_overdue` and
`a_slow_command_is_not_given_up_for_a_failsafe_and_sent_again`.
