# A tagged inverter was said not to exist

**Found by** a tester (a model) who wrote none of the code. It is part of row A10 of the list of `a79917ef`.

**How it showed.** `grid delete` of it answered that there was no such inverter, and suggested its neighbour.

**Cause.** The error was the compiler's, about the tag under the new model.

**Fix.** A deploy first looks for rows that name what it removes, and says which to delete.

**Tests.** `a_grid_model_that_would_orphan_a_fact_waits_for_its_delete`. **Cost.** None.
