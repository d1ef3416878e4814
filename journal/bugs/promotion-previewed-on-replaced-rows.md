# A promotion was previewed on the replaced rows of a schedule

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Row A2 of the list of a79917ef. The preview said that limits would go from 1 kW to 1.05, and asked nothing. They fell to 0.2.

**Cause.** A gateway with no work is sent no booklet, and the preview believed the rows on its disk.

**Fix.** Such rows count as not known, so the preview says that it cannot tell the effect, and asks.

**Test.** The tester's script `promotion_runs_on_a_schedules_replaced_rows`.

**Cost.** One more question.

**Not done.** The preview could take the rows from the keepers, and give the true figure.
