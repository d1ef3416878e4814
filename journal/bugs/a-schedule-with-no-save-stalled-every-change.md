# A schedule with no save yet stalled each change beside a held device

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** An inverter was moved off a dead gateway. Each fact on its new feeder then took 3 s, and some failed the healthy inverters safe.

**Cause.** Each new plan waited for a booklet or a permit to name the device, and there was neither.

**Fix.** If the permit says that the grid has had no save, and no host has spoken of one, there is nothing to wait for.

**Test.** The story `a_schedule_with_no_save_yet_stalls_every_change`. **Cost.** None.
