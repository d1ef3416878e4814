# A gateway that returned from a cut acted on a superseded plan

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Row O4 of the list of a79917ef. That row's kind, in a later test: six tagged inverters were raised, and six tagged switches closed
for good, over 5 s after the tags were saved.

**Cause.** Hosts go on serving an old plan for a while, and its answers do not say that it is old.

**Fix.** A reminder that is a second overdue goes ahead of all that a host sends the gateway. For 2 s after one, an old plan neither raises an output
that has lapsed nor commands a `hold` output that has.

**Test.** `an_output_that_has_lapsed_is_not_raised_by_a_plan_that_is_known_to_be_old`.

**Cost.** Such an output may stay in fail-safe for up to 2 s more.

**Not done.** A gateway that returns within about 2 s of the change is not warned, and has the usual time to move.
