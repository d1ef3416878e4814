# Control returns late after many faults on good links

**Found by** [the fault search](../the-long-search.md#late-convergence), in seeds 117500433 and 77700882.

**How it showed.** A device was still in fail-safe after the deadline of promise 1. On `d9db07aa` both seeds pass, but the next draw of each is late, by 1.2 s and by 0.3 s.

**Cause.** In the first seed's own draw, a move needed two permits, and each took 3 s after a spell of jitter. That fits the 2.5 s between a strained gateway's check-ins. The other draws were not traced.

**Fix.** None was made for it, but it stopped showing after founding became quicker and other changes of that time. Seed 77700882 had been late in about 12 draws of 28, by up to 1 s.
It was then late in one of 24, by 5 ms, and that draw is not among the test's. So the margin is still thin. In that draw the gateway was summoned for 2 s before it had its permit.

**Test.** `control_returns_in_time_after_many_faults_on_good_links`, which was a known issue.
