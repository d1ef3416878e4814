# An output that had just been declared `hold` was sent its standing value again

**How it showed.** In seed 31201120 `fan` had the value 1 under a lease. A deploy declared it `hold`, with new rules that gave 1 once two timers had ended. Three seconds later the device was sent 1 again. That breaks promise 4.

**Found by** the fault search. It showed in 20 of 24 other draws of the same scenario.

**Cause.** The new plan's first answer had no value, since its timers had only just started, and it said so. Two guards should have kept that from ending the command, and neither knew anything of the time under a lease.

- An answer with no value ends nothing if it lacks more than the last one that gave a value. On cancelling the lease the gateway took *this very answer* for that one, so it was compared with itself.
- Only readings from after the last change may end a command. A leased write did not count as a change, so readings from before it passed.

We had suspected the rule that takes a gap for an end once the value returns. It played no part.

**The same kind, between two `hold` plans.** If the old rules gave the value without some reading or timer, a new plan's answer that lacked the same ended the command. But the new rules may need just that.
Remembering what the last leased answer had lacked would have mended the seed, and left this.

**Fix.** What one plan's rules did without excuses nothing under another's. Until a plan has given the value itself, only an answer that lacks nothing ends the command. And every write counts as a change, leased or not.

**Cost.** If a new plan withdraws a command while an optional reading is lost for good, the driver is not told at once, and lets go when the last answer expires. If the value returns while that reading is still missing, it is a new command, as before.
A plan's first command waits for readings from after the last leased write, which the gateway asks for.

**Tests.** `a_value_that_was_leased_is_ended_only_by_readings_from_after_its_write` and `a_new_plan_ends_no_command_for_want_of_anything_even_if_the_old_one_did_without_it` script the answers.
`an_output_that_has_just_been_declared_hold_gets_no_command_twice` plays twelve draws of the seed.
