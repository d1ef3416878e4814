# Traffic was still twice its usual rate two seconds after a narrow link had healed

**How it showed.** In the case `traffic` of the outside check's `rest`, the rate from 2 to 4 s after the healing was 1.6 to 2 times the usual, in three runs of ten. The limit is 1.5. Control was back in time in the run that first showed it.

**Found by** the outside check.

**Cause.** During the queue, gateways turned to every host. Afterwards the twins heard them only through mirrors, so they kept the round trips of a second that they had last measured.
They then took each answer of their parent to be about to lapse, and kept asking all its hosts.

**Fix.** For a child that is heard through a twin, a long round trip counts for no more than the age at which its frame came.

**Test.** `traffic_is_back_to_usual_two_seconds_after_narrow_links_have_healed`. With other luck, 2 draws of 16 still reach 1.6 times the usual.

**Cost.** None.
