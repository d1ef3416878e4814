# A blackout in one area failed the rest safe

**Found by** a tester (a model) who wrote none of the code. It is row G4 of the list of `d9c0dde5`.

**How it showed.** Under a total, every healthy device failed safe as two areas of six lost power with one board on a battery, and again as half their gateways returned.

**Cause.** The board that lived gave its gateways time to find it, and its replies kept every level above from giving it up. On the return it waited for the rest of its gateways, and made no frame, while its last, empty one dated every lease.
With those cured a third cause showed. A pole that had just started told its twin that a returning gateway was alive, though the rules had long done without it, and every output failed safe for 0.5 s.

**Fix.** [No reply keeps a frame](../one-budget-of-time.md) beyond the last age that could save the others' leases. A frame whose gateways are all dead ages nothing. A twin's word of a gateway that is done without counts as one sign of life, and no more.

**Cost.** A byte in a host's terms.

**Tests.** `a_child_that_is_heard_is_never_dead_and_its_old_readings_never_cost_the_others_their_leases`, `a_frame_whose_gateways_are_all_dead_ages_nothing`, and the stories
`a_surviving_standby_makes_a_blackout_fail_the_rest_safe` and `an_area_that_returns_piecemeal_fails_the_rest_safe`.
