# A blackout's end overloaded a core that had held the grid

**Much smaller, and still open. Found by** a tester (a model) who wrote none of the code.

**How it showed.** A core that a calm grid filled to 70% was still overloaded a minute after a blackout, with a third of the inverters served.

**The cause.** Each gateway called five controllers, and repeated its calls, check-ins and urgent frames on timers of its own. The scheduler shares a core evenly among threads, so the depots got no more than one gateway did. Their sockets overflowed, and permits stopped. The gateways were hardly late, and saw no reason to slow down.

**The fix** is [resting](../resting-and-letting-sites-in.md), which has the figures and the costs. The story was over in 18, 24 and 37 s, against 48 s and twice not in 72. The runs took turns on a busy machine. The story filled the core with 416 to 445 gateways after and 513 to 550 before, and overshot to 95% in two runs after. Those were built without link-time optimisation, and the difference was not traced. The story allows 30 s, and the aim was 15, so it stays open.

**The tests** are `a_blackouts_end_overloads_a_core_that_held_the_grid`, and the simulator's `overload::the_share_that_is_served_rises_to_all_within_15_s_of_a_blackouts_end`. With resting switched off, such a blackout had nothing served after 36 s.
