# A cut was lifted just after a short outage of the links

Found by a tester (a model) who wrote none of the code, on real processes: row V3 of the list of a79917ef. After all gateways' links had been down for 1 to 1.8 s, inverters got full power
beside an `optional` 1.08 pu, for up to 1.35 s. That was in 9 outages of 52.

**Cause.** A host gives its gateways up one by one, and waits for them all again only if it has lost the last. If the links came back just before that, it answered with the one or two that it had.

**Fix.** A child knows that its own link has been down: it has tried every host, and heard nothing. For a second after that it takes no partial answer that lacks more gateways than its last
(`protocol/src/edge/child/answer.rs`). That gives each sibling two tries. Aggregators use the same end of an edge, so it holds for links between controllers too.

A rule at the host was thought through and dropped. In a calm scope it hears nobody between beats, so a gateway that has died looks just like one that an outage has hidden.

**Test.** `no_count_is_short_just_after_an_outage_of_every_gateways_link`, in which 24 buses were counted as 1.

**Cost.** If a neighbour really dies during a gateway's outage, that gateway's fail-safe lasts up to a second longer.
