# The search took a refusal under a stop for wrong

**Found by** the fault search, in seeds 300881020 and 309881015.

**How it showed.** Under a stop, a deploy dropped an output with a `stop` value from the last program that declared it. The keepers refused it, since it would let a device go, and the search called the deploy valid.

**Cause.** No program had ever claimed that device. A stop reaches such a one only while some program declares the output, whereas one that was claimed stays in the plan. So the deploy would have ended the stop there, and the refusal is as documented.

**Fix.** The search accepts a refusal if a stop may be in force, no program would declare the output any more, and a device that stays in the grid has never been claimed.

Seed 309881015 then met another documented refusal, of a deploy that drops a state while another program's namesake differs. The search accepts that only if the plant's record shows such a difference.

**Test.** Both seeds, with no faults, in `the_judge_knows_that_a_stop_wins_over_an_override_and_keeps_an_unclaimed_output_declared`.
