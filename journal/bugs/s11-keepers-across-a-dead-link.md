# S11: keepers that restarted across one dead link never saved again

**How it showed.** Three keepers lost power, and one its disk. The link between the other two was dead.

**Found by** a review.

**Cause.** A founder needs a pledge from all three, and the only keeper that heard both others had the worst log.

**Fix.** `routing.rs`. A keeper calls those whom it does not hear through those whom it does, and all messages go that way
too for as long as the direct link is silent.

**Cost.** The keepers' messages are version 4, and two bytes longer. While a keeper is down, each call to it is also sent by
way of the others: a few small messages a second.

**Test.** `keepers_come_back_from_a_power_cut_across_any_dead_link_with_any_disk_empty`, a link that stays dead in the wide
trials, and the first case, `keepers_save_again_after_a_power_cut_though_one_link_between_them_is_dead`.
