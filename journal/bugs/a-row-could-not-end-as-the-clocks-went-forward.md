# A row could not end as the clocks went forward

**Found by** a tester (a model) who wrote none of the code. It is part of row I3 of the list of `a79917ef`.

**How it showed.** A file with a row from 01:30 to 02:00 on that night was refused.

**Cause.** The clocks never show 02:00 then, and every such time was refused.

**Fix.** The first instant of the gap is one moment, and is taken as it.

**Tests.** `a_row_may_end_just_as_the_clocks_go_forward`. **Cost.** None.
