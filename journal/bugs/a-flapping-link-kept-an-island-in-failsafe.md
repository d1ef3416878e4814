# With no leader, a link that flapped kept its outputs in fail-safe for ever

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** It was reported with no script. In the test below, hosts answer for 5 s at a time, with gaps of 4 s, and reach no leader. The output never returned.

**Cause.** The 15 s after which an output gives up on the leader began again at each lapse.

**Fix.** The time for which hosts have answered with no word of a leader adds up over lapses. Any word of the leader's ends it, and so do 15 s in service. Each return still asks for 2 s, so that a leader who is back can stop it.

**Test.** `an_output_returns_with_no_leader_though_its_link_flaps`.

**Cost.** A gateway that had already waited in vain gives a late uplink 2 s and not 15. A link that is never up for 2 s still leaves its outputs in fail-safe while there is no leader.
