# A put hid doubtful thousands

**Found by** a tester (a model) who wrote none of the code. It is part of row A8 of the list of `a79917ef`.

**How it showed.** `1.500` in a file with semicolons was read as 1.5, once any row of that fact had been put.

**Cause.** The compiler was given a copy with commas.

**Fix.** A deploy checks the file itself. One that is in force already is let by until it changes, so that what was stored still plans.

**Tests.** `a_facts_file_is_checked_for_thousands_though_it_has_a_put`. **Cost.** None.
