# A preview missed an effect that came through a state

**How it showed.** A new `next` rule took every setpoint from 5 to 0 at once. The preview said that none would move, so nobody was asked.

**Found by** a tester.

**Cause.** Both programs were run on the present states, and their commands to those states were ignored.

**Fix.** Each state first takes one step: its jump, or one second of its rate. That goes for the comparison of a shadow too.

**Cost.** A program with states is evaluated twice. An effect that takes several steps is still shown only in part.

**Test.** `a_comparison_sees_the_first_step_of_each_state`. The first case, on real processes, passes.
