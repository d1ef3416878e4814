# Moving a latched device back lifted the others' cut

**How it showed.** The story `moving_a_latched_device_lifts_the_others_cut` failed again on `511c6205`. The first move was sound. At each move back, the other inverters had full power for a moment, and a `hold` switch closed.

**Cause.** The gateway that the device has left keeps its old plan for a while. After 5 s that plan stopped withholding the row, and called it missing, as if its holder were dead. By then no output took that plan's answers.
But a move back gives the tree and the shares their old names, and [a frame counts under every plan that expects its name](../one-edge-for-all-plans.md). So the new plan did without the latch until the row had come.

**Fix.** Only a gateway that is assigned a state may give it up. One that only old plans have is withheld for as long as it is missing.

**Tests.** That story, and the gateway's `no_old_plan_does_without_an_optional_latch_that_has_moved_away`.

**Not tried.** An old plan's frame still counts after a change is undone, until its gateway sends under the newest. By the code, it could then show an optional sensor that had moved away as missing, or the last row of a state that was dropped.
