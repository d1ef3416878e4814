# A pace held back a comparison, and a large step

**Found by** a tester (a model) who wrote none of the code. It is row T8 of the list of `d9c0dde5`.

**How it showed.** Under `pace 15 s`, a load ramped through a comparison on its feeder's mean, and the cut came up to 12 s late. A droop's step to 0 waited 11 s, since a step a third as large had come 2 s before.

**Cause.** The pace was right only if every comparison had a firm band in force, and four things broke that. New bands waited for a wave, each way. News with no token was sent as a move, and so was paced.
A reading that was outside its band had no firm one. And a value for which none can be derived, as in a running total, never had one. A leap had to be four times the very largest step of late, and was not looked for in a scope with a timer.

**Fix.** Only what stays inside the receiver's firm bands waits for a wave, and a firm band that is wrong is replaced at once. Under a pace, any move of a value that is outside its firm band, or is compared and has none, is news.
A leap is measured against the fourth largest step of late. To drop that test altogether would make each report of a slow, noisy meter a leap.

**Cost.** A pace saves little for a merit order, or where a comparison is close. Up to four steps in half a minute pass the pace, where one did.

**Tests.** `no_pace_holds_back_a_comparison`, `no_pace_holds_back_a_large_step_that_follows_smaller_ones`, and the stories `a_pace_holds_back_a_comparison_that_changes_its_outcome` and `a_pace_holds_back_a_sudden_large_step`.
