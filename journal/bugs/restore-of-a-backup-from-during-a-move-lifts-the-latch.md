# A backup from the middle of a move lifted a latch

**How it showed.** A device was released from a dead gateway after the backup, and tripped at its new one. After the restore it was held again. The old gateway was repaired, and handed over its row from before the move.

**Found by** a tester (a model) who wrote none of the code, on `42d31898`.

**Cause.** No account at the roll call could end a hold of the backup's.

**Fix.** A permit that is later than a hold, and names its device, shows that the hold had ended. If the holder itself has a still later one, the hold stays.

**Test.** `a_move_that_was_under_way_at_the_backup_is_over_if_the_new_gateway_has_had_the_device`, and the story `restore_of_a_backup_from_during_a_move_lifts_the_latch`.

**Cost.** None.
