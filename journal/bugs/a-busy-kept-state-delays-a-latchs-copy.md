# A busy kept state delays a latch's copy

**Open.** One `kept` state that changes each second can keep another's trip from the keepers for 10 s. A disk that is lost meanwhile lifts that latch.

**How it showed.** A hysteresis jumped once a second. A latch at the same gateway tripped, the disk was lost 6 s later, and the inverter got full power.

**Found by** a tester (a model) who wrote none of the code.

**Cause,** by the tester's reading. All of a gateway's rows share one budget for copies.

**Left to try.** Let a row that has not been told lately go without waiting. Nothing has been tried.

**Test.** The story `a_busy_kept_state_delays_a_latchs_copy`.
