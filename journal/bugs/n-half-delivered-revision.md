# A revision that is half delivered when every keeper dies sent part of a feeder to fail-safe

**Closed by [activation](../activation.md),** which replaced most of what follows. The four cases that were open are plain tests.

**How it showed.** All five keepers lost power amid saves. Two poles had the last revision, and the rest of their feeder did not. Four seconds later the
inverters of three gateways failed safe, and stayed so until a leader was back, 12 s later. That breaks P18: with every keeper down, control goes on.

**Found by** the outside check (`keepers`, seed 502, in one run of two).

**Cause.** Only the leader hands out slices. A gateway stays with an older plan that covers more gateways for 4.3 s (`ROLLOUT`), since a deploy must be
in force within 5 s even if some gateways are dead. After that it takes the new plan, which only part of the feeder runs, as if the feeder were cut in two.

**Fix.** A gateway could not tell a site that is dead from one that lacks the plan. Now a host that is asked about a part which it does not have says so, and
frames carry the mark `is_half_delivered` up and down the tree. No output moves to a plan while its answers have that mark, and a new output takes none of them.
Old plans used to be dropped after 30 s, and by standbys after 10 s. Now they are kept while any output is on them: the host that computes one tells the site's
other hosts each second. A gateway that has left a site is served by the old plan for as long as others keep that awake.

Passing slices between neighbours would not have been enough, since the only copies may be on the dead boards. Waiting while there is no leader would not have covered dead depots.

**Since.** A tester found that the mark guarded only the move. If the lagging site was cut off for a few seconds, or was down at the save, the others moved, and then wrote totals that lacked it.
Now a site that has fallen silent is taken to lack the plan for 30 s more, unless gateways join. And an output that has moved already takes a marked answer that lacks optional readings as its fail-safe,
unless that confirms its last whole command. The tests are `the_feeder_is_whole_again_after…` and `poles_that_were_down_at_the_save…`. If a site dies while it lacks a plan, that plan waits 30 s.

**Short totals, again.** The outside check (`seats`, seed 816) then found 68 totals that lacked readings while the keepers were dead. A burst of saves showed the same in the simulator, in one draw of twenty. Every site had revision 22, and only some had 23.
One gateway had gone straight from 21 to 23. Only controllers said that they lacked a plan, so in 22 it counted as dead, and after 4.3 s every output moved to that. A gateway that had restarted counted as dead in the old plan in the same way.

Now a gateway too says that it lacks a plan. Its host marks the answers if the gateway's assignment is newer than the plan. If it is older the gateway is about to fetch it, and a mark would only cause a needless fail-safe.
A gateway that cannot fetch it, because its bus has moved to another area, sets `has_a_straggler` in its frames of the old plan, and no output then moves to a plan that covers fewer gateways.
And when an old plan's lease ends early in a rollout, an output now fails safe rather than take a new value that lacks more optional readings.

**What that broke.** A tester found that a gateway which a deploy had removed, and which then heard of a later revision, was a straggler for good. If the deploy also added a gateway that was dead, the scope never left its old plan.
A gateway now straggles only until the keepers have dismissed it or named its new hosts: `a_gateway_straggles_only_until_the_keepers_have_dismissed_it_or_named_its_hosts`.
The tester then did the same with a gateway that heard nothing, and with one that heard receipts but nothing longer. So it straggles only while it gets receipts, and none says that its assignment is there to be fetched, or that the keepers have answered:
`a_gateway_whose_own_link_keeps_an_assignment_or_a_permit_from_it_is_no_straggler`. A receipt has one more flag.

**A wait that was too long.** A tester found that a plan waited 30 s if the gateways of the site that had lacked it were dead, since none joined when it came. Frames now count apart the gateways that are behind unheard sites, and only those keep a plan waiting.
The test is `a_plan_is_taken_up_as_soon_as_the_site_that_is_behind_has_it_though_its_gateways_are_dead`.

**Restarts.** A node that restarted had only its newest plan. Now controllers and gateways keep on disk each old plan that is still in use 2 s after the next has come, up to four. Keeping just the one before would not do, since in a burst of saves the whole plan may be several back.

A gateway that restarted within those 2 s still had only the new plan. It now saves the old assignment in the same write as the new one, and drops it when the handover is over: `a_half_delivered_revision_stops_no_control_when_a_gateway_restarts_at_once`.

**A long loss of every link.** A tester found that poles which heard no gateway for 10 s dropped the old plan. The last host to have computed a plan that has outlasted its handover now keeps it, until the site is computed without it:
`control_returns_after_a_long_loss_of_every_link_with_a_revision_half_delivered`. If the site's gateways never return, it holds that memory until it restarts or the next revocation.

**What was left open.** The scope still failed safe until a keeper is back if no plan is left that all its living nodes have.

- The lagging site was down or cut off for so long that the others moved, or its only host with the plan was a keeper. There is no cure, since an output's revision never falls, and the slice is on dead boards.
  `control_goes_on_when_poles_that_were_down_at_the_save_return_with_no_keeper` shows it.
- Every living host of a site has restarted within 3 s of the new plan. We tried storing each old slice as soon as the next came. The test still failed, since nothing waits for that write and a crash within a second loses it.
  It would also have rewritten every slice that a board hosts at each change. We then tried syncing the copy of an old plan that is still awake before its slice is replaced. With one more rule, that an output does not move to a new plan only to fail safe, that cured the case below. But a second test, of a crash in the midst of those writes, failed.
  It was not kept, since there was no time to tell whether the fault was the fix's or the simulated disk's.
  `a_half_delivered_revision_stops_no_control_when_a_sites_hosts_restart_at_once` shows it.
- A gateway, or every living host of a site, has lost its disk. A host could send a gateway its old assignment, and a depot could keep old slices for hosts, though none is left if the depots are dead too. The first was written, and passed in the simulator, but was never run on real processes, and so was not kept. The second has not been tried.
  `a_half_delivered_revision_stops_no_control_when_a_gateway_loses_its_disk` and `a_half_delivered_revision_stops_no_control_when_a_sites_hosts_lose_their_disks` show it.
- A gateway has restarted whose states or timers the old plan reads. It takes no command from that plan, so a timer would stand at zero, and that would be a wrong answer.

**Cost.** A frame has three more bytes, there are three more messages, and the protocol's number is raised. A saved change waits, in a whole scope, for the last living site
of that scope; `status` shows that site as `OVERDUE`. A stolen pole or gateway can use that to keep its scopes on an old plan until it is revoked. If the old plan fails meanwhile, outputs
fail safe, even those that half of the new plan could have served. A site keeps parts of at most four old slices beyond 30 s. A handover that takes over 2 s costs each controller two more writes to its disk. Any change of plan costs a gateway one more, and a gateway's file has a new form.
[gateway.md](../../crates/edge/gateway/README.md#changing-plans) has the limits.

**Test.** `control_goes_on_when_every_keeper_dies_with_a_revision_half_delivered`, and `sim/half_delivered.rs` for a long outage, dead depots, an area that is cut off, a moved bus, restarts, a skipped plan,
optional inputs and a scope that spans areas. `no_output_moves_to_a_plan_that_a_living_site_lacks…`, `a_plan_from_before_a_revocation_is_not_kept…` and
`a_gateway_that_wants_every_old_plan_for_ever_keeps_only_a_few_awake` hold the bounds.
