# `why --at` blamed a sensor that was well at the time

**How it showed.** In one period a sensor was silent for 12 s, and another for 2 s. All of the fail-safe was put down to the second. This is row H7 of
the list of a79917ef.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** A period says only that a reading had a gap, and not when. The first such reading in the grid's order was named as the cause.

**Fix.** The historian also finds the last such reading that the setpoint could depend on. If that is another, it says that readings were missing at
times, and names those two among them.

**Cost.** A second walk of the dependencies, in minutes that lacked several readings. Of three or more sensors it names two.

**Test.** `of_two_sensors_that_were_silent_in_one_period_neither_gets_all_the_blame`.
