# A busy kept state delays a latch's copy

One `kept` state that changes each second can keep another's trip from the keepers for 10 s. A disk that is lost meanwhile lifts that latch.

**How it showed.** A hysteresis jumped once a second. A latch at the same gateway tripped, the disk was lost 6 s later, and the inverter got full power.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** All of a gateway's rows share one budget for copies.

**Fix.** Each row has its own budget, of 30 words and then one in 10 s. A word has all the rows that are due and charges each, so busy rows fall into step.

**Tests.** The story `a_busy_kept_state_delays_a_latchs_copy`, and `a_busy_state_does_not_hold_up_the_copy_of_a_latch`.

**Cost.** A gateway whose rows take turns can give a word each second. A row that has itself jumped 30 times in a few minutes can still wait 12 s for its copy:
`known_issue_a_busy_row_has_a_copy_of_its_last_jump_at_once`.

**Since.** [Stamps and the hosts' record](../stamps.md) have replaced this mechanism, and ended what it left open.
