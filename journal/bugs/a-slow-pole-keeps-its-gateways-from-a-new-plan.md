# A slow pole kept its gateways from every new plan

A tester (a model) who wrote none of the code found it with the outside check: row F10 of the list of a79917ef.

**How it showed.** Amid saves, one pole's link took 0.5 to 0.9 s each way. Its standbys were well, and yet every output under a grid-wide total failed safe.

**Cause.** A child begins each plan at its first host, and all its times follow the round trip to that host. So it tried no other for seconds, and the plan's deadline came first.

**Fix.** A child whose host is over 400 ms away turns to one that is 400 ms nearer, when it begins a plan or is called by such a host. It waits for no echo. A host also takes no child to count on it for longer than a lease.

**Test.** `a_pole_whose_link_is_slow_amid_saves_costs_no_failsafe`. Without the fix all 80 inverters fail safe.

**Cost.** None.
