# An old shadow was promoted unasked

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** After three deploys of a grid, a shadow that was older than the program in force replaced it with no question.

**Cause.** The change of program was looked for among the deploys that are kept, and those had been trimmed.

**Fix.** If the oldest that is kept is later than the shadow, the promotion asks.

**Tests.** The story `old_shadow_is_promoted_unasked_after_three_grid_models`. **Cost.** None.
