# A count of distinct readings had no band

**Found by** a tester (a model) who wrote none of the code. It is part of row V8 of the list of `a79917ef`.

**How it showed.** Under `level(P) if flow(_, P, _)` and `levels(count) if level(_)`, a change of the count waited for a renewal.

**Cause.** No formula reads the values, so they were free. But a move can split one row into two, or join two.

**Fix.** `bands/counted.rs` finds the cells whose number of rows matters. Where more than one row is merged into such a cell, its group columns are busy. Counting the rules that could give a row was weighed, but it would make every output with two exclusive rules busy.

**Tests.** `readings_that_are_counted_only_if_they_differ_are_busy`. **Cost.** Such readings are sent at each change.
