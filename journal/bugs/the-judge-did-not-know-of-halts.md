# The judge did not know of halts

**Found by** the fault search, in seed 305881031.

**How it showed.** A put broke a program, and another read that fact too. The keepers halted the first and saved the put, and the judge said that the reference refuses that revision.

**Cause.** The record's revisions were worked out from the operators' requests alone, so they lacked the keepers' own deploys.

**Fix.** A simulation's record has those too, and the halted program is judged like any other by its halted text. That text is taken only if it differs from the operator's by nothing but the halt.
The search fails a halt of a program that the reference could have run, and one that is left at the end though it could resume.

**What is left.** A run on real processes does not fetch those texts, so a halt still fails its check. What a halt overlooks is taken from the keepers, and only their own tests check that.

**Test.** `the_judge_follows_a_halt_and_a_resume`.
