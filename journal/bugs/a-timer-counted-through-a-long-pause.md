# A timer counted through a pause of three minutes

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A gateway was paused with its clock for 185 s, in which the voltage was high. A delay of 10 s before reconnecting then ended after 3 s. Shorter pauses were noticed.

**Cause.** A gateway learned that it had lost time only when a host dated a datagram in its future. Hosts forget a gateway after 180 s, and learn its clock afresh.

**Fix.** It also takes it as a sign if the same start of a host has just refused its session, and that host's clock has leapt by 2 s or more. If every host has restarted too, nothing can show it.

**Tests.** `a_timer_starts_again_after_a_pause_in_which_its_hosts_have_forgotten_its_gateway`, and the story `a_timer_counts_through_a_pause_of_three_minutes`. **Cost.** None.
