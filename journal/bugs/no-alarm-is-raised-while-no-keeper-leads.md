# No alarm about the grid was raised while no keeper led

**How it showed.** With two keepers of three down, the historian's own metrics showed 0.9 pu, 1.1 pu and a fail-safe for 150 s, and it raised no alarm
for any of them. This is row H1 of the list of a79917ef.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** With no leader a look takes over 2 s, so the book was reviewed in the middle of it, with only the news of the keepers. A review forgot
every waiting condition that it was not shown, so each look began the wait again.

**Fix.** A wait ends only when the condition is seen to be gone, as an alarm does. A look that failed, or did not cover it, leaves it running. A look
through a keeper that is not current is now told apart from one that saw nothing: it clears no alarm, but does end a wait, or two brief dips an hour
apart would raise one.

**Cost.** A condition that is seen just before and just after a blind spell counts as having lasted through it.

**Test.** `news_of_the_keepers_in_the_middle_of_a_look_does_not_begin_another_conditions_wait_again`.
