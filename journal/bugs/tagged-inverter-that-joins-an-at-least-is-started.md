# A tagged inverter that joins an `--at-least` is started

**How it showed.** `grid put` moved a bus to a feeder that had an `--at-least 4`. Its tagged inverter went from 0 to 4 kW, with no question and no warning.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** Facts are compared only with a new override's pieces, and not with those that one gains by a deploy.

**Not fixed.** The story `tagged_inverter_that_joins_an_at_least_is_started` shows it.
