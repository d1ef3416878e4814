# T4: `duplicate` let off every `hold` output

**How it showed.** The judge passed runs in which a switch was closed twice.

**Found by** a review.

**Cause.** It could not tell a new command from an old one that was written again.

**Fix.** It judges them too: see [E8](e08-hold-actuated-again.md). An equal write is allowed only after a gateway has traced the end of the
command.

**Cost.** None.

**Test.** The tests of `duplicate` in `testbed/verify`.
