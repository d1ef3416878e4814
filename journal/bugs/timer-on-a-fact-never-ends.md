# A timer on a fact never ended, and lifted a cut

Found by a tester (a model) who wrote none of the code, on real processes: row V1 of the list of a79917ef. Under `limit(I, 0) if ordered(I) for 3 s`, the order for a gateway's last inverter
never stopped it. Three seconds later the others, still ordered, went back to full power.

**Cause.** With an atom that is true of constants alone, the timer's commands read nothing, and may be packed in a scope of their own. A part's past is lined up from its timed readings.
That duty had none, so it had no moments, and no answer said since when the atom had held.

**Fix.** A part with no timed source has one moment, which has always been (`part/src/replay.rs`). The timer counts from when its plan came, as any does. This holds at controllers too.
The other choice was to have the compiler keep a timer's commands in its row's scope. That would have left the runtime wrong for a valid plan.

**Test.** `a_timer_on_a_fact_ends_on_time_and_stays_so`. Its first form passed without the fix, since it ordered only one of the bus's two inverters, and the other's timer gave the duty a past.

**Cost.** One more evaluation in each pass of such a duty.
