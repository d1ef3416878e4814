# T1: `history_and_alarms_come_through_failures` failed more often than it passed

**How it showed.** It failed in 16 of 28 runs, either on the sum of energy or because no row named the gateway that was cut off.

**Found by** a review.

**Cause.** There were two. The test supposed that the inverters of a killed gateway *produced* the same share of their rating as their
neighbours, but they go to their fail-safe at other moments. And the historian named the cut-off gateway only if it lacked that
gateway's page when it stored the minute, which is [R7](r07-past-why-blames-a-healthy-sensor.md). Three more were found. The limit of 5% on the energy lost made no allowance for
the gap, which alone took up to 4.8%. A
historian that had just restarted gave the keepers 3 s for their history, and after that explained no earlier minute. And the test took
any slot with no row of the killed gateway for a gap, though a long first period can cover such a slot.

**Fix.** The test compares the energy *offered*, which is the same share, within 0.5% where it allowed 1%. The energy produced and the
energy lost must each be within 1% of the plant's, apart from what was offered in the gap. It asks about the second before the gateway's restart, when that was surely dead. The assertion about the cause is as it was.
The historian now waits for a leader's history as it does for any other answer.

**Cost.** None.

**Test.** The test itself.
