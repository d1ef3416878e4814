# A gateway that had just started sent no copies on harsh links, and was given up

The fault search found it, with seed 20000218: row F7 of the list of a79917ef.

**How it showed.** Eight seconds after the last fault, a setpoint lacked a living gateway for 0.7 s.

**Cause.** On a link that is slow and lossy, a queue never counts as long. But the gateway had restarted, and had yet to see enough packets to know that its links lose them in runs.
So it sent two frames a second to one host, and a short run of loss gave it up. That is read from the times of its notes.

**Fix.** A node that has never had a quick round trip takes its links to be lossy until it has seen 1,000 packets.

**Test.** `a_node_that_has_just_started_on_slow_links_keeps_its_second_copies_in_a_queue`. The seed passes with or without the fix, since other timing has moved. None of 192 draws of it and its three fellows now relapses, though one first converges 0.15 s late.

**Cost.** Such a node sends as much in a long queue as in a short one.
