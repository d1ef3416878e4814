# Rows that are saved for a shadow lose the column that it adds

**How it showed.** By the manual's own steps, a shadow was stored, its rows were saved, and it was promoted. The new column was dropped in silence, and the promotion asked nothing. When the rows began they were unfit, and an inverter had 100 kW for 2.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 1.

**Cause,** by reading. `Declared::find` takes the first program's declaration, and a file's other columns are ignored. Nothing checks saved rows against a new program.

**Fix.** Not yet fixed.

**Test.** The story `schedule_saved_for_a_shadow_loses_its_new_column`, in `testbed/checks/bugs`.
