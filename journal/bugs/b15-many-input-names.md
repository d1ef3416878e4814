# B15: many input names aborted a gateway

**How it showed.** A client of the socket reported 150,000 inputs that no program read. At the end of the minute the gateway hung
until its watchdog ended it.

**Found by** a review.

**Cause.** Nothing bounded the inputs, and the history looked each one up in a list of all.

**Fix.** Once it has 1,024 inputs, a gateway adds only those that its assignment reads.

**Cost.** Further inputs that no program reads have no history.

**Test.** `inputs_that_no_program_reads_are_bounded_and_crowd_out_none_that_one_does`. The first case now passes.
