# Versions fell after an older backup was restored

**Who found it.** A tester (a model) who wrote none of the code.

**How it showed.** Row U8 of the list of a79917ef. Two restores lay between a backup and the loss of the keepers. After that backup was restored, a gateway's new board
gave its device a lower version.

**The cause.** Permits went on from a million above the backup's, and each lost restore had added a million too.

**The fix.** The roll call raises the permits above each number that it hears. That alone failed on real processes, where the board was replaced before it was asked. So a
restore also leaps two million for each million of lost revisions that the controllers show. Both stop at about 60 million, so that a thief cannot use the numbers up.

**Its test.** `permits_go_on_above_those_of_lost_restores_whether_a_gateway_or_a_controller_shows_them`.

**Its cost.** A restore after a loss uses two million of the 400 million numbers that restores have, and not one.
