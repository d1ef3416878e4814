# S5: a timed fact never ended after one failed compile

**How it showed.** The leader's compiler stalled just as a fact was due to end. The fact stayed for good.

**Found by** a review.

**Cause.** A job that was cut short was taken for a refusal, which is tried again only after the next change. So was the
making of the saved plan after a restart.

**Fix.** `desk/retry.rs` tries both again, after 1 s and then twice as long each time, up to 30 s.

**Cost.** None.

**Test.** `a_fact_ends_though_the_compiler_stalls_when_it_is_due`, and
`what_is_saved_is_published_though_the_compilers_stall_after_a_power_cut`. The first case now passes.
