# A restore of a large schedule took later rows from the gateways

**Who found it.** A tester (a model) who wrote none of the code.

**How it showed.** Row U6 of the list of a79917ef. A row was lowered from 9 to 2 kW after the backup, and every keeper was lost. The restore alone put the device back at
9 kW.

**The cause.** Gateways keep the save with the highest number, which is the calendar's. The parts that followed the restore were numbered as new saves.

**The fix.** Each part adds only one, and the backup's own number is first lowered by as many. So the rows reach that number just as they are whole, and gateways that
have them are not sent half a schedule meanwhile.

**Its test.** `a_restore_in_several_requests_leaves_gateways_a_save_that_the_keepers_have_lost`.

**Its cost.** None.
