# A restored output did not wait for its override

**Found by** [the long search](../the-long-search.md), in seed 79500659.

**How it showed.** A deploy dropped an overridden output, and its idle gateway restarted on an old disk. When a later deploy restored the output, it had 4.9 under `at most 2.5` for about 0.1 s.

**Cause.** An output waits for the overrides that its permit lists, unless it already has the right to write. An idle gateway's permit gives that right, and lists none.

**Fix.** Only an output that has been in service in this start is spared the wait.

**Test.** `an_output_that_a_deploy_restores_waits_for_the_override_that_its_permit_lists`.

**Cost.** None.

**Left,** by reading. If the new assignment and its first answer overtake the new permit, only a host's word that an override is owed holds the output back.
