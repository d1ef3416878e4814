# A gateway went back and forth between a host that had returned and its standby

**How it showed.** After a pause or a cut, a device's writes came from its pole, then from the standby, and then from the pole again: in 25 draws of 90. Sometimes the
pole's answer was from the readings of the tick before, and so undid a write. Four tests passed only by the luck of their seed.

**Found by** a review, and again when another fix changed that luck.

**Cause.** A host that has returned misses a tick or two. The standby, which had yet to fall asleep, was then 300 ms fresher, and won. And a gateway
failed back even to a frame that was up to 300 ms older.

**Fix.** A gateway does not fail back to a frame that is over 100 ms older. It needs a frame that is 500 ms fresher, or that has more news or more gateways, to fail back
to a strained host from one that is not, or to return to a standby within a second of failing back.

**Cost.** If a host fails again within a second of its return, a move that is no news can wait 200 ms longer. A strained host gets its gateways back later.

**Open.** That cost can take a correction past its target of 1 s. With a pole that kept falling silent, the slowest was 1.01 to 1.03 s in three draws of eight, and under 0.96 s in all eight without the rule:
`known_issue_a_pole_that_falls_silent_again_just_after_its_return_delays_no_reading_by_a_second`. Waiting before failing back instead cured it, but still flapped. What is left to try is to return to the
standby at once if the first host has not been heard for 250 ms. That passed the tests of flapping, but has not been through the others.

**Test.** `a_pole_that_wakes_from_a_pause_takes_its_site_back_once` and `a_pole_that_is_reached_again_takes_its_site_back_once`.
