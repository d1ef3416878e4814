# An `--at-least` started a tagged inverter unasked

A tester (a model) who wrote none of the code found it. It did so after a switching, where the program said `not tag(I)`, and with the tag on the inverter's bus. Its question named only the first fact, and no envelope.

**Cause.** There were three guards, each for one kind of change. A put was matched by the ids in its key, only a deploy was compared before and after, and the reference looked only for a rule that a fact makes lower. None saw schedules, or an `--at-most` that starts a battery.

**Fix.** One comparison, `overruled_anew`, judges every deploy, fact and schedule after its compile. A deploy needs consent. A fact that brings a held device under an override is refused, and any other is saved with a warning, since a tag must always be saved. The reference now also finds the rules that a fact takes away, reads a schedule's rows to come, and gives floors as well as ceilings. If it gives up, it says that the fact may hold any device. The question has a line for each fact and schedule. The end of a timed switching cannot be refused, so its devices count as covered from the start.

**Cost.** While an override that could overrule anything is in force, each fact waits for two readings of the grid, and a switching shares its compile with no other fact. A fact that is logged in the same moment as the override may get no warning.

**Test.** The stories `switching_raises_a_tagged_inverter_unasked`, `at_least_raises_an_inverter_that_not_tag_holds_unasked` and `at_leasts_question_hides_the_tag`, and the keeper's `overruling` tests.
