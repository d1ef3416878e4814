# Waiting for proofs aged the leases of a still scope on harsh links

`with_harsh_links_only_a_long_run_of_loss_ends_a_lease` failed at 69794891 on seed 20000161, in draw 9. No value was changing, yet hosts put off each twin's frame that lacked a proof of order.
Sites could not join the answers to the frames that were held instead, so answers reached the gateway about 1.5 s old, and one gap of 0.7 s ended a lease.

A wrong guess: ending the wait of an unserved twin sooner (cd805f97) passes draw 9 only by chance. Draw 15 fails with it and without, and the counts below barely move.

The cure that was measured is for `Table::merge` to wait for no proof while no child's rows have changed for 2 s. It was not in 511c6205. It was played on 69794891 with cd805f97's change, where all 64 draws then pass.
In 12 calm seconds of each of that seed's 16 draws, sites were orphaned 1,898 times instead of 3,358, and 1,081 answers instead of 2,097 were 1.9 s old when replaced.
But lapses of any cause were 12 instead of 8, and sites still refused 20,643 answers instead of 31,839, so the margin stays thin.
