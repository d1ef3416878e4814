# A latch with two delays repeated its command

**Found by** a tester (a model) who wrote none of the code, on real processes. It came of [the one rule for all states](a-dead-sensor-swallowed-the-next-command.md).

**How it showed.** A latch had an on-delay and an off-delay, each counting only while the latch was the other way. The high `optional` sensor was silent for 4 s. The command was written again 2 s after its return.

**Cause.** The on-delay only rested during the fault, and so followed nothing. It then counted in no doubt, and the latch let go meanwhile.

**Fix.** Any state that turns just as something returns is afresh, follower or not. And a follower whose cause has gone counts its way out like one of a pair, so that it sees that name come.

**Tests.** Two more delays in `sim/delays.rs`, and the story `a_latch_with_two_delays_repeats_its_command`.

**Cost.** A command that really ends during a fault is known to have ended a few seconds later. If it is given again meanwhile, the device decides.
