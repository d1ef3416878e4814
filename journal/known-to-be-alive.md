# Nobody does without a reading that is known to be alive

**The problem.** Rules may do without an `optional` reading, and that can lift a cut. Testers found eight ways in which a reading was called missing though some node knew better: after a pause, a restart, a move or a deploy.
Each earlier fix had added a case. Only a gateway that lacked the plan counted as alive, and only at the host that heard it.

**The choice.** There is one rule at each end of an edge.

- **A gateway calls a reading missing only after it has listened for it in vain,** for as long as a reading lives (`gateway/src/sensors.rs`). Until then it makes no frame, but it answers calls.
- **A host gives up any child that has no usable frame, on time.** If it or a twin has had any sign of life from that child, its frames say that they lack the living (`protocol/src/host/living.rs`).

An output that could depend on the missing child then keeps its value while the rules give the same, and otherwise fails safe as its lease ends.

| other option | why not |
| --- | --- |
| Wait for a gateway that talks. | Its old frame ends every lease of the scope, even those that do not need it. That [failed whole feeders safe](bugs/restarting-a-gateway-fails-its-feeder-safe.md) in 22 restarts of 32. |
| Ignore notes that have no frame. | The cut [lifted for up to 0.6 s](bugs/a-restarted-gateway-is-given-up-while-it-talks-and-its-cut-lifts.md). |
| Let any packet count for 4 s. | A few packets of a dark gateway [cost its feeder 3 s](bugs/a-few-packets-of-an-absent-gateway-fail-its-feeder-safe.md). |

**What is left.** A gateway of which nothing is heard until its neighbours' leases are all but over cannot be told from a dead one.
