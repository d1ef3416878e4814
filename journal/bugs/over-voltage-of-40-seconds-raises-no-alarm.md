# An over-voltage of 40 s raised no alarm

**How it showed.** 1.09 pu was seen by two looks, and lasted twice the 20 s that an alarm needs. None was raised, 4 times of 4. This is row H1 of the
list of a79917ef.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** An early look was made only for a condition that was first seen at the last look and was due before the next. 20 s is longer than the 15 s
between looks, so such a condition never had one.

**Fix.** After each regular look, the historian plans an early one for every waiting condition that is due before the next. Early looks no longer put
the regular ones off.

**Weighed and left.** To look whenever anything is due is simpler, but on a large grid something is always new, and the poles would be surveyed every
2 s.

**Cost.** A grid in constant new trouble gets a few early looks in each 15 s, where it got one.

**Test.** `a_condition_is_looked_at_when_it_is_due_even_if_a_regular_look_comes_first`.
