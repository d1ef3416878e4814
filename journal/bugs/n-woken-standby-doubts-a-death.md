# A dead gateway sometimes sent its whole scope to its fail-safe, on good links

**How it showed.** Under a grid-wide total of optional readings, about one death of a gateway in twenty gave every other device its fail-safe for a few tenths of a second. That breaks P12.
`a_gateway_that_dies_again_and_again_costs_the_others_no_failsafe_on_standard_links` failed with 14 seeds of 60, and passed by the luck of its own.

**Found by** a review, when another fix changed that luck.

**Cause.** A pole that finds a gateway silent says that it is stuck, and so its standby is woken. For its first second a part [cannot tell a death from a long link](n-long-links-defeat-failover.md), and says so. The pole gave the gateway up
within that second, and both frames then lacked as much. If the standby's was the fresher, the parent took it, and with it the doubt.

**Fix.** If another host of the same neighbour has a fresh frame that lacks as many gateways, and is past its first second, the believed frame takes that host's word on their silence. None of 120 seeds then failed.

**Cost.** Only the counts are compared, so the two hosts may lack different gateways. A value then lacks a living gateway, as it would have if the other host had been believed.

**Test.** `a_dead_gateway_costs_the_others_no_failsafe_whichever_host_is_believed`, and `a_standby_that_has_just_woken_casts_no_doubt…` in the protocol.
