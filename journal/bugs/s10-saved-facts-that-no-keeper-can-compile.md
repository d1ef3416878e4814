# S10: facts were saved that no keeper could compile after a restart

**How it showed.** Each put compiled one feeder in good time. The whole grid then took longer than the deadline, so after a
restart nothing could be changed or revoked.

**Found by** a review.

**Cause.** The deadline was on each job, and a job compiles only what it touches.

**Fix.** `compiler/pace.rs` adds up a process's jobs, and has a put or a delete judged by a new process when the sum passes
its limit. Deletes have more time than puts, and revocations more again. If the saved plan takes too long all the same, the
limit doubles. Memory is checked only by those same whole compiles.

**Cost.** With a file of rows the plan may take `compile_deadline_s`, and with one row twice that, where both could take four
times. With the default, one put in each 50 s of compiling compiles the whole grid. A first try gave files and single rows the
same limit, and the first case showed that a plan filled by files then took no put at all.

**Test.** The unit tests of `pace.rs`. The first case now passes.
