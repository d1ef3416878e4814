# A restored stop was listed as in force, though the field had its lift

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A stop was backed up, the leader died, the stop was lifted, and all keepers were lost. After the restore `status` listed the stop for good, while every inverter ran.

**Cause.** Peers still owed the dead board the lift, and gave it at its start, when it had no piece to end. The restored piece was then dropped as lifted, so it was offered to nobody, and the keeper was never told.

**Fix.** A controller that its keeper gives a piece whose lift it has shows that lift to the keeper.

**Tests.** `a_lift_that_came_before_its_restored_piece_is_shown_to_the_keeper`, and the story `a_restored_override_is_listed_though_the_field_has_its_lift`. **Cost.** None.
