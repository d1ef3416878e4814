# Two cases in which a `hold` output cannot be both right and spared

**Found by** a tester (a model) who wrote none of the code, on real processes. Both are open. The fixes below were weighed, and not built.

**A timer's gateway restarts.** The rules give a switch 1, and 0 once a timer has ended. The timer starts again, so the switch is given 1 and then 0. Only an answer with *no* value is doubted.
Doubting other values too would withhold the reference's own command for the timer's whole length, against promise 1. And frames do not say which timer a value rests on, so any new timer of the scope would hold up a trip.
Until they do, a `kept` state that the timer sets avoids it. The test is `known_issue_a_timer_that_starts_afresh_gives_a_hold_output_no_other_value`.

**A command ends and begins again while its gateway is cut off.** [That was known](e08-hold-actuated-again.md) of write-only devices, but one that is read back is not offered the value either.
Offering it after each outage would close a switch that a crew had opened under a command that never ended. A host could instead say that a skipped revision touched the output, as it now does [for timers](a-timer-missed-a-dip-that-facts-made.md).
The test is `known_issue_a_command_that_ends_and_begins_again_while_its_gateway_is_away_is_given_anew`.

What was left open here was taken up by [missing timers](../missing-timers.md) and [sure commands](../sure-commands.md), which also renamed its tests.
