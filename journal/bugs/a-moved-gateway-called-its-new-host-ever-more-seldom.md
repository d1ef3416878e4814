# A gateway that had moved called its new host ever more seldom

**How it showed.** In seed 110000005, after 26 saves on harsh links, a whole scope stayed in fail-safe for 9 s too long. One gateway got its assignment 11 s after the others.

**Cause.** A depot had told it of its move, and it did not reach its new host while the links were full. It knew of no newer plan, so it doubled its wait each time. A host cannot call a gateway.

**Fix.** A gateway that nobody serves tries a first host that it has never met every 0.4 s, for 30 tries. Trying even while it is strained changed nothing, and was not kept.

**Left.** That draw is still up to 0.6 s late. Of four other draws three pass, and one is 0.3 s late. That is the known issue of a queue of saves on harsh links.
