# Eight seeds in 20,000 converge late on links that are not harsh

**How it showed.** Each missed promise 1, by between 0.03 and 6.6 s. In seven a device had its fail-safe, or had yet to be written. In 26015568 it had a value that lacked the optional readings of a gateway which had yet to get its work.

**Found by** the fault search.

**Cause.** The seeds 26018661, 26015568 and 26007409 shrink to one story. A controller restarts at another address, of which the keepers are not told, and a deploy then gives an idle gateway of its site some work. That gateway gets
its assignment about 8 s after the others. An idle gateway sends little, and a session tries the peer's contact only with every fourth datagram that goes unanswered.

Seed 26011742 shrinks to a move during which two of three keepers restart, one with an old disk, and the holder's disk is corrupt. The holder had its permit 7 s after its start. The seeds 26009600, 26016763, 26009587 and 26006793 were not traced.

**Fix.** Every other check-in of a run that goes unanswered is sent to the contact. That adds no packet, and a peer whose contact is out of date is still reached by the rest. Seed 41300046 showed why the wait was so long:
the controller's last receipt had said that it was strained, so it was asked once in 2.5 s, and the fourth datagram left after 10 s.

Sending every datagram to the contact also cured the first three. It was not kept, since it would lose each peer whose contact is out of date.

**Tests.** `an_idle_gateway_soon_has_new_work_though_its_controller_has_moved`. The other seeds pass with twins, in `seeds_with_many_faults_on_good_links_converge_in_time`.
