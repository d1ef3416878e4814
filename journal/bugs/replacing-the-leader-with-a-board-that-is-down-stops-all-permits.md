# Replacing the leader with a board that is down stops all permits

**How it showed.** `keeper replace s2 s4` was saved while s4 was down and s2 led. s2 rightly stayed. A gateway of another area that restarted then got no permit in 45 s, `status` called healthy sites unreachable, and a stop arrived but was not confirmed. There was no alarm.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 1.

**Cause,** by reading. Slices name the keepers that are wanted, and not those who have seats. Controllers answer only those, and pass requests for permits only to them. A leader that is leaving does not hand over the lead.

**Fix.** Not yet fixed.

**Test.** The story `replacing_the_leader_with_a_board_that_is_down_stops_all_permits`, in `testbed/checks/bugs`.
