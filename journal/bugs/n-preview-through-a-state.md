# A preview missed an effect that came through a state

**How it showed.** A new `next` rule took every setpoint from 5 to 0 at once. The preview said that none would move, so nobody was asked.

**Found by** a tester.

**Cause.** Both programs were run on the present states, and their commands to those states were ignored.

**Fix.** Each state first takes one step: its jump, or one second of its rate. That goes for the comparison of a shadow too.

**Cost.** A program with states is evaluated twice. An effect that takes several steps is still shown only in part.

**Test.** `a_comparison_sees_the_first_step_of_each_state`. The first case, on real processes, passes.

**What the first fix broke.** It compared only after the step, so a tester's pulse, which is over by then, went unseen. Each setpoint is now compared at both
moments: `a_comparison_sees_what_is_set_before_that_step`. The same tester saw that a `hold` output which neither program sets counted as dropped, so that
every deploy of such a program looked large: `a_held_output_that_neither_program_sets_does_not_move`.
