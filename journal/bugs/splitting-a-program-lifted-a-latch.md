# Splitting a program lifted a tripped latch

**Found by** a tester (a model) who wrote none of the code. The manual had then been narrowed in place of a fix.

**How it showed.** A `kept` latch of `main` had tripped. The same rules were deployed under a name, and `main` was removed, as the manual says to. The inverter went to full power.

**Cause.** A named program's states bear its name, and so begin at their starts.

**Fix.** A deploy that drops a state is refused, whatever its flags, if another program declares the same and the keepers' copies show a device at which that has not tripped too. The refusal names the devices.
It covers ended timers, since those now have rows. A later trip needs no check, as both programs see it.

| option | why, or why not |
| --- | --- |
| A new state starts from any namesake's row | One team's states would leak into another's. |
| The gateway hands the row over at the drop | A limited key could set another team's state by removing its own program. And a gateway that is down with a lost disk finds the row void. |
| The keepers copy the row | It reaches the gateway only in a permit, which comes after the plan that has lifted the cut. |
| **Refuse** | Chosen. To start afresh on purpose, rename either state. |

**Cost.** An administrator's removal is also refused if an unrelated program happens to declare the same state. A limited key's is refused only for its own programs, so no other team can block it.

**What is left.** The keepers have no copy of a state that is not `kept`, which any restart loses too.

**Tests.** The story `splitting_a_program_lifts_a_tripped_latch`, and `a_program_is_not_removed_while_its_heir_lacks_a_trip`.
