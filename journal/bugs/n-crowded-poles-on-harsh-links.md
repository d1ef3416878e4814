# Poles with dozens of gateways fill their harsh links

**How it showed.** Lakeshore with 12 controllers was played with still readings, no fault, and harsh links to its gateways. Two of its poles have over 25 gateways.
Inverters were in fail-safe for about a fifth of the time, and for half of it with harsh links between controllers as well.

**Found by** a review.

**Cause.** On a harsh link a gateway is never calm, and draws about eight answers a second. A pole's 256 kbit/s carries some 250. Once replies are late its gateways
wake its standbys, which are poles with gateways of their own. Four poles were seen to send 240 to 330 packets a second, with round trips of 800 ms, for the whole run.

**Open.** `known_issue_poles_with_many_gateways_on_harsh_links_keep_their_leases` shows it. These were tried, on two runs each, and none did better than to halve it:

- Gateways repeated their asks only once a tick, and poles did not ask gateways that were sending anyway.
- A strained pole only replied, and sent nothing of its own. That was worse.
- A strained edge's pace followed the queue alone, and a host counted as slow only from 500 ms.

What is left to try is that a pole whose link is full refuses a standby's work, and that the planner counts a harsh link's repeats and standby work when it chooses hosts.

**Cost.** None so far, since it has no fix.
