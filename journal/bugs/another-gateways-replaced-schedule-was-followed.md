# Another gateway's replaced schedule was followed

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A feeder's envelope was a schedule at another gateway than the inverters'. An envelope of 0 was saved while the area was dark, or just before a lift. The inverters had 8 kW for up to 0.4 s, in three turns of four.

**Cause.** A gateway had caught up once it had its own booklet. The rows in its answers could still be old.

**Fix.** A frame has a flag if it rests on rows that a gateway sends up. The leader's board and the depots already hear which gateways have their booklets, so a reply now says since when all have.
For a gateway that stays silent that is 5 s after its bundle last moved, when its hosts drop its notes. A return or a lift under a flagged answer waits for readings from after that time, for 15 s at most once its own host has the rows.

| other way | why not |
| --- | --- |
| Every host counts its own bundles too. | It was tried. A standby learns of booklets only after its turn of 2 or 3 s, and one draw of four missed promise 1 by 0.4 s. |
| Frames name the oldest save behind them. | Untried. A save cuts only the bundles that it changes, so an old number proves nothing. |
| Each gateway that shares rows asks the leader whenever another returns. | Untried. It takes two more trips round the tree, and a question from each. |

**Tests.** `an_area_that_returns_raises_nothing_under_another_gateways_new_envelope`, `a_lift_does_not_overtake_another_gateways_new_envelope`, `a_return_and_a_lift_wait_for_other_gateways_rows_only_if_the_answer_rests_on_such`, and the story `another_gateways_replaced_schedule_is_followed`.

**Cost.** In scopes that share rows, a frame is up to 3 bytes longer. Just after a save their returns and lifts wait until it has spread, and for 5 s more if some gateway of a changed site is dark. With one dead, a tester (a model) saw a lift take 5.7 s where it had taken 0.2 s. The protocol has a new reply.

**What is left.** The 5 s are a duration. An area that is still cut off from the leader gives its old rows to any scope that reaches it, as an island does. An output's first answer after a start waits only for its own gateway's rows.
