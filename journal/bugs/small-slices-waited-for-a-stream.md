# A restarted pole's small slices waited for a stream

Seed 50000021 was late by 1.5 s in half of its draws. That was most of what `known_issue_c16_a_flat_tree_on_harsh_links_has_no_relapse` measured.

**The cause.** A pole restarted with an empty disk, and asked its depot for seven slices of under 1 kB each. Together they were too large for one message of datagrams, so they went on a stream.
The depot's connection was with the pole's last start, and the message was lost with it. The pole asked again after 1.7 s, was told that the slices were coming, and waited 2 s more.

**The cure.** Slices that a peer has asked for go in several messages of datagrams, if they have no more than 8 kB in all. Those that are pushed go as before, so an ordinary deploy costs no more.
Of 16 draws 8 were late, and now none is. The bytes between controllers rose by 0.8%. The test is `a_pole_that_has_restarted_waits_for_no_stream_to_bring_a_few_small_slices`.

**Not chosen.** The daemon sends a message again when the peer resets the connection, and the simulator does not. To make the simulator do so would have been kinder than the truth here,
since a peer at a new address sends no reset.
