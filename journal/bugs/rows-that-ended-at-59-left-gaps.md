# Rows that ended at :59 left gaps

**Found by** a tester (a model) who wrote none of the code. It is part of row I3 of the list of `a79917ef`.

**How it showed.** With rows such as 12:00:00 to 12:29:59, devices failed safe for a second after each, and nothing was said.

**Cause.** The file's author took `until` to be included, and it is not.

**Fix.** A device's rows are refused if one ends a second before a whole minute at which the next begins, or a minute before a multiple of five, and no two of them meet. Closing the gaps unasked would be a guess.

**Tests.** `rows_that_end_just_short_of_the_next_are_refused`. **Cost.** None.
