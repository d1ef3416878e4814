# S10: facts were saved that no keeper could compile after a restart

**How it showed.** Each put compiled one feeder in good time. The whole grid then took longer than the deadline, so after a
restart nothing could be changed or revoked.

**Found by** a review.

**Cause.** The deadline was on each job, and a job compiles only what it touches.

**Fix.** `compiler/pace.rs` adds up a process's jobs, and has a put or a delete judged by a new process when the sum passes
its limit. Deletes have more time than puts, and revocations more again. If the saved plan takes too long all the same, the
limit doubles. Memory is checked only by those same whole compiles.

**Cost.** With a file of rows the plan may take twice `compile_deadline_s`, where it could take four times. A stalled compiler
holds up a revocation for six times that setting, where it was four. With the default, one put in each 100 s of compiling
compiles the whole grid. A first try gave files and single rows the same limit, and the first case showed that a plan filled
by files then took no put at all. A second gave files the limit of a deploy, which left them little room.

**Test.** The unit tests of `pace.rs`. The first case now passes.
