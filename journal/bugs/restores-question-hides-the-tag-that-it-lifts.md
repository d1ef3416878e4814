# A restore's question hid the tag that it would lift

**How it showed.** It listed the last twenty changes, all saves of schedules, which it does not undo. The one cap that it did undo was left out.

**Found by** a tester (a model) who wrote none of the code, on `42d31898`.

**Cause.** The command listed every operator's record.

**Fix.** It lists only those that a restore undoes, by the same test as the keepers use, and counts any that do not fit.

**Test.** `a_running_cluster_is_restored_only_from_a_sound_backup_of_its_own_and_if_that_is_confirmed`, and the story `restores_question_hides_the_tag_that_it_lifts`.

**Cost.** None.
