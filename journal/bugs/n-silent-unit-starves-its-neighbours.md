# One silent inverter behind a bridge sent its healthy neighbour to fail-safe every 3 s

**How it showed.** With the default settings, the healthy one changed 30 times in 40 s.

**Found by** a tester.

**Cause.** The silent unit held the line for 1 s at each try, and a reading lives hardly longer. [E17](e17-silent-neighbours.md) had made room for fail-safes, but not for polls.

**Fix.** On a shared bridge a unit is waited for 400 ms by default, or twice what it has lately taken. A unit that answers waits behind only one that does not, however many are silent.

**Cost.** A unit that has never answered gets the whole second on its first, second, fourth try and so on, which can cost its neighbours a reading.
A quick unit that becomes slower than 400 ms all at once needs a `timeout_ms`.

**What the first fix broke.** It gave every such unit 400 ms, and a tester found that one which takes 450 was never read: `a_slow_unit_on_a_shared_bridge_is_read`.
Another found that a bridge which keeps its own bus for a second then made the healthy unit miss its answer too. So a unit that follows a silent one gets its whole time, and if its answer is
overdue, nobody on that line is hurried again.

**Open.** Behind such a bridge the bug is as it was: `known_issue_a_bridge_that_waits_long_for_a_silent_unit_leaves_its_neighbour_fresh`. No driver can take the bridge's bus back, and a silent unit must be
asked if it is ever to be found again. The bridge's own timeout should be 400 ms or less. Several units that fall silent at one moment look like such a bridge.

**Test.** `silent_units_pass_a_healthy_one_only_once_between_its_polls` and `a_unit_that_has_been_quick_is_not_waited_for_long_when_it_falls_silent`. The first case now passes.
