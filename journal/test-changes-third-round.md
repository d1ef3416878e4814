# Changes to tests in the third round, reviewed

A fault test that fails is not loosened. One that is wrong is replaced by one as strict, and someone who did not write the change checks it.
This is that check, by reading `git diff ca7f9eb1 d31c2463` of the tests and of `verify`. The tests were not run for it. [An earlier review](test-changes.md) has those before.

None was loosened to let a fault through. Those that ask something else follow a meaning that was changed on purpose.

| change | why | is it as strict? |
| --- | --- | --- |
| `a_new_plan_that_lacks_a_dead_gateway…unless_others_are_still_joining` is replaced. | It demanded the old value at 4.7 s, which W1 forbids. | Stricter: every kind of answer, with and without a leader, by 3.6 s. |
| The tests of half-delivered plans say that there is no leader. | With one, the plan must now move. | Yes, and the other side has a test of its own. |
| Two tests of leases wait 3 rounds for 4, and 16 + 2 ticks for 18 + 5. | The deadline went from 4.3 to 3.5 s. | Yes. The old value is promised for less long, and the new one sooner. |
| `control_goes_on_when_an_areas_depots_die_in_mid_delivery` wants a switch after 3.3 s, not 6.5. | That line only proves that the fault was felt. | Yes. It still allows no fail-safe, and now has an upper bound. |
| `a_permit_is_asked_for_again_once_its_sealer_is_revoked` has one more answer. | A silent plan now asks for a permit itself. | Yes. Without it the test could pass for the wrong reason. |
| Stub hosts all give the same route number. | Numbers are each host's own. | Stricter. |
| `verify_passes_a_saved_record…` expects no case of the two new checks. | Its run is still. | Yes, for the old rows. |
| Three tests of timers no longer want an ended timer to start again. | W23 says that it stays true. | Yes. A running timer must now count from the deploy, which is later than before. |
| After a lost disk, a standing command that differs from the keepers' record is withheld, not sent. So is one after a revocation, or at a new address after a move. | W21 and W22 choose at most once. | Yes. Each also demands the alarm, or the record that causes it. |
| `convergence` excuses a command that was not sent. | The same. | It is a new excuse, and narrow: that very value, with an alarm throughout. It does not ask whether the alarm was called for. Other tests do. |
| `duplicate` allows an equal write after another value was withheld with an alarm. | The rules gave A, B and A. | Yes. |
| The driver's first word of a command is `Pending`, not `Unknown`. | It is recorded before it is sent. | Yes. |
| Keepers' tests confirm that facts lose their effect, and some deletes say `--all`. | W8 and W10. | Yes. One now also asserts that the plain delete is refused. |
| The plain model of facts has layers. | W10. | Stricter: it counts the rows that are shown. |
| One row of `second-floor-mod`, and the SQLite oracle's fail-safes. | W7. The row is the one that the language's own cases give. | Yes. |
| Two refusals of CSV headers are replaced by two others. | W16 accepts the old ones. | Yes. |
| The test of removed equipment restarts on the same disk, and waits on the register. | The old one lost the disk, and nothing could then reach the device. | It asks less of an empty disk, which W19 does not cover, and more of the rest. |
| `a_lost_revocation_can_be_repeated…` begins with a signature that cannot be recalled. | A sound one now comes back by itself. | Yes, with the same assertions. |
| `a_ledger_from_before_there_were_permits_is_read` is removed, and two tests of old disks use the new reader. | The stores that old builds really wrote are now fixtures. | Yes. |
| `a_gateway_that_is_restarted_does_not_send_a_command_again` gives its second command by a fact, not a deploy. | It shares its rig with new tests. | Its assertion is the same. |
| After a lost disk, two tests of `hold` commands want an alarm even for the command that the keepers have as acknowledged. | A later command may have undone it, with only the lost disk to show that. | Yes. Nothing is sent, as before. They no longer show that such an alarm is spared, which was unsafe. |
| `no_setpoint_comes_back_when_two_hosts_swap_sites` has other links, and four draws of 20 s for one of 200. | It passed on the old code, so it was wrong. | Stricter, by its author's counts on a planted bug. It seldom meets the old digest's own collision, which a unit test has. |

The `known_issue_` tests of W18, W20 and of late polls only lost their `should_panic`. The rest is renaming, visibility and new fields.

## The third design

A second reader, who wrote none of them, read each hunk that removes or alters a line of a test since ecf12f8e: up to b4297a22, and up to eb199b07 on the new edge's branch.
Deleted files of tests were judged by their tests' names. Snapshots, planted patches and hunks that only add lines were not read. These are the changes that ask less, or something else.

| change | why | as strict? |
| --- | --- | --- |
| `no_value_of_a_new_plan_lacks_a_site…` is a known issue, with 20 draws for 3. | It passed by luck: 8 draws of 30 failed already. | **No.** It now catches only a change that breaks all 20. It has since been fixed, and is plain with all 20. |
| Three tests of promises are known issues: `a_site_that_lacks_a_change_and_then_dies…`, `a_host_that_is_cut_off_alone…` and `a_feeder_of_small_poles…`. | They fail once rules run at the gateways. | **No.** Their limits and seeds stand, but each passed before, and now bounds nothing. That change was then taken out, and they are plain again. |
| The longest assignment need fill only a quarter of the limit, and not 90%. A forged slice has a vast shape in place of vast names. | Assignments have a new form. | Looser. |
| A thief lies about a peak, and not about a limit. | Hosts no longer send commands. | Yes. |
| `convergence` excuses a value that lacks a gateway, and `omission` is new. | An `optional` reading is missing once it is too old. | Yes, once [five gaps](breaking-the-third-design.md#the-finds) were narrowed. A silence of 0.5 s still excuses a lack, though a reading is good for 1 s. |
| `reversal` and the probe's checks stop judging an output once an override has touched it. | An override moves a value with no new reading. | Yes for runs with no override. They do not resume after a lift. |
| Four tests of leases begin with a value that has stood for 700 ms. | A first value now yields only to later readings. | Yes, with the same assertions. |
| The keepers' bench answers a roll call, and the simulated keeper queues requests apart. | Each follows the product. | Yes. |

On the new edge's branch:

| change | why | as strict? |
| --- | --- | --- |
| `a_crowded_parent_gets_fewer_frames…` is a known issue. | Twins send more. | Its limit of 4.7 was first raised to 10, and is back. **It is a regression,** and this test no longer bounds it. |
| The simulator's stage, the rigs, the black box, 14 scenarios and the compiler's grids declare their gateways `local`. | Their stories name a pole that computes. | Yes, each of them. **But the default is now flat,** and far fewer tests have that. |
| Two tests of Lakeshore with `local` gateways want one warning of crowded boards, and not none. | It is over the budget for a board. | **No.** |
| Tests of failing back want 70% of setpoints from the home, and not the last one. None forbids a standby's setpoint on standard links. | A twin may answer first. | Less exact, but of a mechanism. The share was at first 100% of no setpoints, which is mended. |
| The tests of belief, hedging and harsh edges, and their model, are deleted. | Their mechanism is gone. | Mostly replaced. Those of an overtaken note and of a frame's date were replaced after this reading. None was found for an answer to a child's last start. |
| Tests of doubt and of late gateways want a value where they wanted a fail-safe. Two known issues go. | The design's meaning of `optional`. | Yes. They allow no fail-safe, and `omission` judges the values. |
| `hosts_that_can_do_no_better…` counts packets and flaps, and not wakings. | Nothing wakes. | It asks something else, nearer to a promise. |
| `links_that_are_too_slow…` slows gateways' links too. A gateway falls behind for four ticks, and not three. | In the first, a substation could serve alone. | The assertions are the same, and the workloads are not. |
| A band takes five bytes, and not three. Five feeders may be deep, and not four. | New forms and budgets. | A little looser. |

Eleven `known_issue_` tests only lost their `should_panic`, eight of them on that branch. Its authors say that one of those has since failed again.

## An inverter that came back after its feeder had settled

`curtailment_drives_stock_inverters_through_faults` failed once. It mended two inverters and moved the source together, and one was read again only after the feeder had settled. `curtail.rules` then rightly holds it at its 1.5 kW, which the
test cannot tell from its fail-safe. It now waits for both to be read before it moves the source. A second reader traced the same cause, and found it as strict.
