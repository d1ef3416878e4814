# A value that returned on calm readings was taken for the old command

**Found by** the author of [the fix for rings](a-doubt-went-round-a-ring-of-states-for-ever.md), a model, who counted the pulses of twelve such programs.

**How it showed.** While some state was in doubt, the rules withdrew a command for a second. In 2 pulses of 10 the next was never written.

**Cause.** A value that returns though nothing else has is a new command, but only on readings from after its gap began. On older ones, as a calm neighbour's are, it closed the gap.

**Fix.** Such an answer decides nothing, and the gateway asks for younger readings, as it does after a command that has surely ended.

**Test.** `a_value_that_returns_on_readings_from_before_its_gap_waits_for_younger_ones`.

**Cost.** None.
