# A bus that joins an override is raised first

**How it showed.** The rules held an inverter at 0. Its bus was moved to a feeder under an `--at-most 0`, and it was written 5 kW for about 0.1 s, after five moves of six. Once, with the leader killed, that lasted 2.2 s.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** The override's new piece is made after the deploy is saved, while the new slices go out at once. Only permits wait for it, and a device that keeps its gateway needs none.

**Fix.** A keeper gives its controller no plan until every override covers the devices of that plan's deploy. [No slice then overtakes the new piece](later-schedule-overtakes-the-stop-after-a-cut.md).

**Tests.** `a_bus_that_joins_an_override_is_not_raised_by_the_plan_that_moves_it`, which also kills the leader at five moments, and the story `bus_that_joins_an_override_is_raised_first`.

**Cost.** While any override is on rows, a deploy begins later by the time to read its grid and log one entry. If the leader dies just then, it waits for the next.

**What is left.** A keeper's first plan after its start does not wait, since only by offering that does it learn of a loss.
