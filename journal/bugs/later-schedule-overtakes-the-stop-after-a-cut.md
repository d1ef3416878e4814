# A later schedule overtakes the stop after a cut

**How it showed.** The stop was saved while an area was cut off from the keepers, and a higher schedule just after its return. Inverters went from 0 to 5 kW for up to 0.25 s, after three cuts of eight. The deletion of a tag did the same after one of eight.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** By reading: an override waits for its next retry, while new rows and slices are sent at once. A host warns a gateway of a piece that it is owed, but nothing warns the host.

**Fix.** A controller sends no slice or bundle to a peer that has yet to acknowledge a piece, and hurries that piece. So it is at each hop, and the host's warning covers the last.
A peer that has been answering offers for 2 s and still lacks some is in a backlog, in which the stop has gone first, so it is held back no longer.

**Rejected, untried.** Passing a warning down ahead of the change would freeze every gateway of an area, since a host cannot tell whom a piece that it lacks is for.

**Tests.** `a_slice_waits_until_its_peer_has_the_stop_or_has_long_been_answering_without_it`, and the story `later_schedule_overtakes_the_stop_after_a_cut`. Sixteen simulated cuts did not show the bug, so only the story tests bundles.

**Cost.** While overrides are in force, a controller that restarts gets its slices a round trip or two later. A bundle that is held back waits 0.4 s for the next reminder.
