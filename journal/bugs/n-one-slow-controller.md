# One slow controller sent its whole scope to fail-safe

**How it showed.** The link of a root's first host came to take 0.5 s each way. Every device of the scope was then in fail-safe most of the time, though its standbys were well. Killing it cost nothing.

**Found by** a tester.

**Cause.** Only silence widened an edge's reach, and timeouts follow the round trip. So a host that replied too late to be of use stopped looking silent.

**Fix.** A host whose last four round trips took over 400 ms is slow. An edge that asks only slow hosts pings the others every 5 s. Once one is known to be quick, the slow host's replies
no longer count, and its frames are taken only if nothing as full is fresh. If every host is slow nothing changes, so a slow network is not hedged against.

A first form widened the reach one step at a time. With two slow hosts it then had no timeout to go by, and asked to be woken at once (seed 8000160).

**Cost.** A ping for each standby every 5 s, while a first host is slow. No format changed.

**Test.** `one_controller_whose_links_become_slow_is_passed_over` and `a_slow_host_is_passed_over_only_for_one_that_is_known_to_be_quick…`. The first case passes.
