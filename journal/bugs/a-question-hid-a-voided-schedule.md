# A question hid a voided schedule

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A deploy with a large effect asked about that alone, and the advised `--yes` also voided tomorrow's envelopes.

**Cause.** Only the leader checked schedules, and said nothing once it had consent.

**Fix.** The preview names each schedule that the program heeds less, and the save warns of the rows that it voids.

**Tests.** The story `deploys_question_hides_the_schedule_that_it_voids`. **Cost.** None.
