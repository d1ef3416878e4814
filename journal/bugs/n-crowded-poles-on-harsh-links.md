# Poles with dozens of gateways fill their harsh links

**How it showed.** Lakeshore with 12 controllers was played with still readings, no fault, and harsh links to its gateways. Two of its poles have over 25 gateways.
Inverters were in fail-safe for about a fifth of the time, and for half of it with harsh links between controllers as well.

**Found by** a review.

**Cause.** On a harsh link a gateway is never calm, and draws about eight answers a second. A pole's 256 kbit/s carries some 250. Once replies are late its gateways
wake its standbys, which are poles with gateways of their own. Four poles were seen to send 240 to 330 packets a second, with round trips of 800 ms, for the whole run.

Logs of every packet showed three more things. Brisk edges to seven or eight gateways filled a link by themselves. One gateway's run of lost packets woke a standby, which called all 27.
And a host that had been passed over was still sent everything, so its link never emptied.

**Fix.** A controller that serves over twelve gateways says that it is *crowded*. On slow links its gateways then *poll*: each sample asks, the reply is all that comes down, and either end insists only when
that stops. A host that a standby has relieved is polled less often. Only six gateways make a brisk site. On lossy links a pole with gateways of its own wakes as a crowded standby only for a second caller,
and if it is then strained it sheds that work for 10 s. The gateways go on to a later host, which is usually a substation controller.

A tester showed that a lone gateway with no other living host was then never served. The standby now wakes for one that has called for a second (`a_crowded_standby_serves_a_lone_gateway…`).
The same tester showed that the only living host shed a site for all 10 s. A gateway now says when no host answers it, and is then served once the strain is over (`a_crowded_standby_soon_takes_back…`).

These had been tried before, and none did better than to halve it: fewer repeats alone; a strained pole that only replied; and a pace that followed the queue.
Having small poles' gateways poll as well gave them more fail-safe.

**Cost.** On slow links a move that is not news waits up to 300 ms for a crowded site's next reply. A lone gateway that cannot reach its first host may need the third, or wait a second. If every later host is dead, a standby whose link keeps filling serves only while it is not strained. Two flags of a note are used.

**Result.** With harsh links to gateways, the grid sends 3,700 packets a second where it sent 8,800. From 6 s after the start it is in fail-safe for 0.2% to 0.4% of the time (two sets, of three and four draws).
Both hops harsh was not measured again.

**Test.** `poles_with_many_gateways_do_not_keep_their_harsh_links_full`, and `a_gateway_that_polls_gets_one_packet_for_each_ask`.

**Open.** A cold start still fills the links for some seconds, since every edge is loud and no node yet knows that its link is lossy. After that, five packets a second leave little to spare.
`known_issue_poles_with_many_gateways_on_harsh_links_keep_their_leases` shows it. What is left to try is smaller packets, a start that is spread out, and a planner that gives a crowded pole a substation controller as its first standby.
