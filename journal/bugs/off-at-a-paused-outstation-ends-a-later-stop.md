# An off at a paused outstation ended a later stop

**How it showed.** A master turned a point on at one outstation, which paused with its off unread. It turned the point off and on at the twin. The first resumed, and lifted the new stop or tag.

**Found by** a tester (a model) who wrote none of the code, on `c3c58f1a`.

**Cause.** The guard against that applied only if the outstation's last command was an off.

**Fix.** It applies to whatever is newer than what this outstation has saved itself. Only its first command is spared, and only if that was read at once.

**Test.** `an_off_that_was_held_up_spares_the_stop_that_a_twin_has_given_in_place_of_its_own`, and the story `off_at_a_paused_outstation_ends_a_later_stop`.
