# A capital M meant months

**Found by** a tester (a model) who wrote none of the code. It is part of row I1 of the list of `a79917ef`.

**How it showed.** `--for 15M` saved a fact for 15 months.

**Cause.** That is how the library reads the unit, and the manual does not say so.

**Fix.** The command line's one reader of spans refuses it.

**Tests.** The story `capital_m_means_months`. **Cost.** None.
