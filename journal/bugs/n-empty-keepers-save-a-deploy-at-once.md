# Keepers whose disks were all empty called a deploy saved before they heard of the loss

**How it showed.** Every keeper's disk was lost, and a deploy was sent within 0.3 s of their start. It was taken for the first and saved as revision 1. It never took effect, and the loss was reported up to 11 s later.

**Found by** a tester.

**Cause.** Keepers waited a second for the controllers only once they had a plan to offer them. Empty ones have no addresses but each other's, so they could only wait to be polled.

**Fix.** The deploy itself has the addresses. Once a first deploy is compiled, the leader holds it back, and its board asks 16 controllers from all over the grid what slices they have.
Poles are among them, since the depots may be the very boards that were emptied. One that has a slice shows it, the loss is logged, and the deploy is judged again and saved as revision 1000001.
The deploy goes on as the first when all have said that they have none, after a second if the rest are silent, or after 4 s if one is heard and does not answer.

As after any loss of several disks, one that none of those controllers can show in that time is found only later.

**Cost.** A first deploy takes two round trips longer, or a second if one of those controllers is down or has not started. There is a new message, `WhatHaveYou`.
The simulator knows that its cluster is new, so there only keepers that have restarted ask. With that switched off, a cold start of 1,000 controllers took 4.30 s in place of 4.25.

**Test.** `keepers_whose_disks_are_all_empty_hear_of_the_loss_before_they_save_a_deploy`, `a_first_deploy_waits_only_so_long_for_controllers_that_do_not_answer`,
and in the simulator `a_deploy_takes_effect_though_it_comes_just_as_every_keeper_starts_with_an_empty_disk`.
