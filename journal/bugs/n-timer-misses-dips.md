# A timer can miss dips that last one reading

**How it showed.** A voltage was high for 0.6 s and normal for 0.2 s, over and over. `for 1 s` came true about once in 100 spells.

**Found by** a tester.

**Cause.** A timer is reset only by a command that arrives. Each frame replaces the one before, so the frame with the dip can be
lost, or be replaced while it waits for its budget.

**Fix.** None yet.

**Open.** A gateway can tell from the counts of news that it has missed a frame. Starting the timer again whenever it has was
considered and not built: any other bus that oscillates would then keep a protective timer from ever ending, which is worse.
Sending every frame would let oscillation multiply traffic. What is left to try is a count of news for each input that a timer
depends on, or timing an atom at the gateway that has its readings.

**Test.** `known_issue_a_timer_sees_every_dip` is expected to fail.
