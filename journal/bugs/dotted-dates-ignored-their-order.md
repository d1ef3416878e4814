# Dates with dots ignored `--dates`

**Found by** a tester (a model) who wrote none of the code. It is part of row I1 of the list of `a79917ef`.

**How it showed.** With `--dates month-first`, `06.07.2030` was saved as 6 July.

**Cause.** Dotted forms were tried before the option was looked at.

**Fix.** The option picks the dotted forms too.

**Tests.** `a_date_with_dots_follows_the_order_that_is_given`, and the story `dotted_dates_ignore_month_first`. **Cost.** None.
