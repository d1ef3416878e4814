# A reminder went ahead of every reply

**Found by** the project's own tests, after a change that reminds a gateway of an assignment which it has missed.

**How it showed.** A gateway that checked in without end drew more replies than the limit allows.

**Cause.** The reminder was put ahead of each packet, even one that only named that assignment.

**Fix.** Such a packet has none.

**Tests.** `a_gateway_that_checks_in_without_end_draws_only_a_few_replies`. **Cost.** None.
