# A timer that ran only for a fault repeated a `hold` command

**Found by** a tester (a model) who wrote none of the code, on real processes.

**How it showed.** A latch was reset by `cold(I) for 2 s`, and the one high `optional` voltage was cut off for 8 s. On its return, healthy switches were closed a second time.

**Cause.** A timer that a missing reading set running was in no doubt. The latch rested meanwhile, and so had got used to that lack by the time that it was reset.

**Fix.** Such a timer is in doubt for as long as the lack lasts, and takes a new name at its end. Whatever it moves then follows it.

**Test.** `a_command_is_not_given_again_when_a_timer_has_ended_only_for_a_missing_reading`.

**Later.** If that reading was lost for good, this swallowed the next command. [A general rule](a-dead-sensor-swallowed-the-next-command.md) has replaced it.
