# The alarm that no keeper leads took 34 s

**How it showed.** Two keepers of three were killed, and the alarm came after 34 s. An outage of 27 s raised none. This is row H1 of the list of
a79917ef.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** The condition had to be seen twice, 2 s apart, and was reviewed only during or after a look. Each sight of it costs a search of 4 s, and
the look waits for several more.

**Fix.** That search has already lasted as long as an election, so one sight is enough, and it is put in the book before the look begins.

**Cost.** An election that takes over 4 s may now raise the alarm.

**Test.** `news_of_the_keepers_in_the_middle_of_a_look_does_not_begin_another_conditions_wait_again`.
