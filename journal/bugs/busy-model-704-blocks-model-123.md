# A model 704 that was always busy kept a working model 123 from being used

**How it showed.** Row I5 of the list of a79917ef. The inverter was never limited.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** The driver waited without end for a busy model, lest it settle on the worse.

**Fix.** It waits 3 s. That is safe now that [a limit in the other model is lifted](limit-left-in-model-123-holds-the-inverter-at-zero.md).

**Cost.** An inverter whose model 704 is busy for its first 5 s is driven by model 123 until its gateway restarts, and so reverts to full power.

**Test.** `a_model_704_that_is_always_busy_gives_way_to_model_123`.
