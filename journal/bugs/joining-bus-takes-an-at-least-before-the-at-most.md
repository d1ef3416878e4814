# A joining bus takes an at-least before the at-most

Found by a tester (a model) who wrote none of the code, in a random run of operators' commands on real processes.

A feeder had an `--at-most 0` and an `--at-least 8`. A bus at 1 kW was moved to it with `grid put`, and was written 8 kW for about 50 ms before it had 0.
That took no fault. It showed in 11 of 15 moves on standard links, and in none of 5 without the at-least.

The cause, from reading: `finish_covering` in the keeper logs one entry for each override that gains devices, in the order of their subjects. Each is spread
when it commits. A controller holds a lower bound back only behind an upper one that it already has.

Those entries are now logged in the order of their lower bounds, with none first, and before any new override of the same job. That costs nothing.
The tests are `a_bus_that_joins_overrides_takes_no_at_least_before_the_at_most`, and the story `a_joining_bus_takes_an_at_least_before_the_at_most`.
