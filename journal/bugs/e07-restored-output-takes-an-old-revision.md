# E7: an output that was dropped and restored took an old revision

**How it showed.** After a restart on an old disk, a deploy restored an output, and an answer under the old disk's plan was written to it.

**Found by** a review.

**Cause.** Older plans were shut out only while the gateway was starting.

**Fix.** Whenever an output enters service, older plans are dead for it: at a start, on gaining its device, and when a deploy restores it.

**Cost.** None: such an output has no lease that an old plan could keep up.

**Test.** `an_output_that_a_deploy_restores_takes_no_answer_from_before_it_was_dropped` in the gateway. The first cases now pass.
