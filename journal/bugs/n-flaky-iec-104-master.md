# The SCADA tests failed now and then on a busy machine

**How it showed.** Two of them waited a minute for their IEC 104 master to connect. Alone against an outstation, eight at a time on two cores, that master failed to in 21 of 150 starts.

**Found by** a review.

**Cause.** PyPI's `c104` loses two wake-ups. It misses a reply that comes before it has begun to wait, and a task that is queued just as its thread goes to sleep. Its log shows that the outstation's replies were right.

**Fix.** The test's master starts data transfer and the interrogation itself, and asserts that both succeed. It hears each reply a quarter of a second late, as over a real link.

**Cost.** Each of these tests takes a few seconds longer.

**Test.** The same master then connected and had two commands refused in 400 of 400 starts, fourteen at a time on two cores.
