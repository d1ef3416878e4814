# A saved change was not in force in 5 s

**How it showed.** Nine seeds in 20,000 failed `in_force` once [plans were delivered before they began](../activation.md). Eight took 5.0 to 6.1 s, and one took 14 s.

**Found by** the fault search. Each was traced with `poletop sim --log`, and two by logging all that one gateway heard.

| seeds | cause | rule |
| --- | --- | --- |
| 31202958 | A host fetched a slice that had begun. Such a slice had no age, so its gateways had 3.5 s after a wait of 1.7 s. | Each controller remembers when a slice was published, and that age goes with every copy and offer. Time in a queue counts. |
| 31201334, 31201768 | A gateway skipped a change, and its time ran from the next. | An assignment has the ages of its site's changes of the last 6 s. The first that is new to the gateway sets the deadline. |
| 31201930 | An output moved to a plan that declared it `hold`, and had nothing to write. The old plan's lease on a fail-safe ran on for 2 s. | A lease ends when its output leaves its plan. |
| 21203762 | A change dropped a gateway, which only the keepers can confirm. It asks for 3 s in each 20, and was cut off for those three. | A gateway that still has duties asks until it is answered. |
| 31201888 | The same, but its depots were strained by planning that very change, so it waited 2.5 s to ask. | Its first try waits for no strain. That is one more check-in for each depot and assignment. |

So a rollout ends 4.6 s after the save at the latest, even if that leaves it less than its usual 2.5 s and costs a fail-safe. A change that is older still has met an outage, and gets 2.5 s, or none if the gateway has no lease.
The limit does not apply where the round trip is over a tick, since the 5 s are promised only on good links.

Ages replaced three things that each carried a part of this: the shelf's wait, the age of a pending parcel, and the hosts' table of waits. A second engineer read the proposal, and saw no more general rule.
Ages have no seal. So a stolen host can now shorten a rollout at its own sites to nothing, where it could shorten it to 2.5 s. Ages in offers are believed only from depots and keepers.

**Other options.** None was built.

- *The gateway times the change from the first hint of it.* By the logs, that would have left 31201334 at about 5.0 s.
- *One age in each assignment.* The first host sends assignments unasked, and does not know which change a gateway has. In a stream of changes it would have to assume the oldest.

**Two faults of the judge.**

- In 41200436 a wired gateway's only controller was paused for 4.2 of the 5 s. The promise assumes a host in touch, and the judge now knows of such gateways. We first blamed ages that had stood still in the paused
  controller's socket. They did, and now do not, but we had been looking at the wrong gateway.
- In 71300063 and 71300091 an override was lifted from an output that had been dropped, or declared `hold`, 25 s before. The gateway then rightly writes the last fail-safe that the output had, which has an old revision.

**Tests.** The gateway's `rollouts.rs`, `a_changes_age_counts_its_time_in_a_queue_and_reaches_gateways_and_twins_that_ask_later`, and `a_change_is_in_force_in_five_seconds_after_many_faults`.
